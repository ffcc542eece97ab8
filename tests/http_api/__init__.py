"""The HTTP interface, as clients that know nothing of Stratus meet it."""
