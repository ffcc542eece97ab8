"""The cycling service: takes in a folder's files, runs a cycle on a schedule, and publishes it.

Its journal says which batches each cycle had. Whenever the service starts, or loses touch with the
cluster, it compares the simulation with the journal and repeats whatever the simulation lacks. So a
kill of the service and a restore of the cluster are one case.
"""

from stratus.service.cycles import serve
from stratus.service.settings import Settings

__all__ = ["Settings", "serve"]
