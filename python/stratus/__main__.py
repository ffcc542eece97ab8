"""`python -m stratus` is the `stratus` command."""

from stratus.cli import main

main()
