from cluster.conftest import cluster, name  # noqa: F401
