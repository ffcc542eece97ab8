"""Ages a real cluster, and compares its early and late costs: `python -m ageing --help`."""
