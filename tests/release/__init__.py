"""Checks of what a release contains: the wheel, and the licences of its dependencies."""
