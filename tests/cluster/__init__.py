"""End-to-end tests, on real node processes."""
