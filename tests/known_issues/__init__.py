"""Reproductions of the bugs that are still open. README.md beside this file has the rules."""
