"""A cycle under a real Slurm and a real Ray, on this machine: `make launchers`."""
