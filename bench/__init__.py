"""The benchmark: one fixed job, its limit, its faults and an independent check of its answer."""
