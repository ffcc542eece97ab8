"""A whole cluster on this machine: real node processes, each with its own folder and sockets."""

from stratus.local.cluster import LocalCluster
from stratus.local.node import LocalNode
from stratus.local.processes import stop

__all__ = ["LocalCluster", "LocalNode", "stop"]
