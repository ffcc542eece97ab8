"""An audit from outside: it knows Stratus only by its documents, its command line and HTTP."""
