"""A black-box audit, which uses only Stratus's documents, command line and HTTP interface."""
