"""The cycling service: takes in a folder's files, runs a cycle on a schedule, and exports it.

Every step is safe to repeat, and is recorded only where a restart will find it: in the cluster, or
in the watched folder. So the service can be killed at any moment.
"""

from stratus.service.cycles import Schedule, serve

__all__ = ["Schedule", "serve"]
