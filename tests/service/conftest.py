from archive.conftest import folder  # noqa: F401
from archive.s3 import minio  # noqa: F401
from cluster.conftest import cluster, name  # noqa: F401
