"""Starting one node on each machine that Slurm or Ray provides. Stratus manages no machines."""
