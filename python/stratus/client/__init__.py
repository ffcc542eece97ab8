"""The client: a `Cluster` and its `Simulation`s, reached over HTTP at any node."""
