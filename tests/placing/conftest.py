from cluster.conftest import cluster, name

__all__ = ["cluster", "name"]
