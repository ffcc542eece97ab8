from archive.conftest import bucket, folder, gateway  # noqa: F401
from archive.s3 import minio  # noqa: F401
from cluster.conftest import cluster, name  # noqa: F401
