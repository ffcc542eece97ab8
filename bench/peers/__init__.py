"""The same job on what a user would pick instead: one core, MPI, Ray, Dask and Spark."""
