"""The benchmark: one fixed job, its baselines, its faults and an independent result check."""
