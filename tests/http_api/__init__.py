"""The HTTP interface, as used by clients that do not import Stratus."""
