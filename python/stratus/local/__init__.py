"""A whole cluster on this machine: real node processes, each with its own folder and sockets."""

from stratus.local.cluster import LocalCluster, stop
from stratus.local.node import LocalNode

__all__ = ["LocalCluster", "LocalNode", "stop"]
