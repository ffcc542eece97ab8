"""A cycle under a real Slurm and a real Ray, on this machine: `make launchers`.

Each machine has an address in `NETWORK`. Beyond loopback, nodes serve HTTPS, so `make` runs the
tests a second time, in a network namespace whose own addresses are not loopback ones.
"""

import os

NETWORK = os.environ.get("STRATUS_TEST_NETWORK", "127.0.0")
