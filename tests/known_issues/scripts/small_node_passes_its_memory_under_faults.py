"""A node of 128 MiB can pass its `--memory` under load and faults. See journal 1843.

The cause is unknown, and the seed does not repeat the timing, so some runs do not show it.
"""

import subprocess
import sys
from pathlib import Path

AUDIT = ["--scenario", "memory", "--seed", "924720", "--duration-s", "80"]


def main() -> int:
    command = [sys.executable, "-m", "audit", *AUDIT]
    if subprocess.run(command, cwd=Path(__file__).parents[2]).returncode == 0:
        return 0
    print("DEFECT: the audit of small nodes failed. It is this bug if the report above names P60.")
    return 1


if __name__ == "__main__":
    sys.exit(main())
