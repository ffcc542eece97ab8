"""Ages a real cluster, and compares what things cost early and late: `python -m ageing --help`."""
