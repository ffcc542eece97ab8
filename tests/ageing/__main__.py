"""Ages a cluster of real nodes. From the repository's root: `PYTHONPATH=tests python -m ageing`."""

import argparse
import json
import sys
import tempfile
from pathlib import Path

from .run import age, violations

parser = argparse.ArgumentParser(prog="ageing", description=__doc__)
parser.add_argument(
    "--scale",
    type=float,
    default=1,
    help="1 is 2 million batches, 100,000 iterations, 1,000 forks and 5,000 departed members",
)
parser.add_argument("--keep-forks", action="store_true", help="delete none of the forks")
options = parser.parse_args()
with tempfile.TemporaryDirectory(prefix="stratus-ageing-") as folder:
    report = age(Path(folder), options.scale, options.keep_forks)
print(*violations(report), json.dumps(report), sep="\n")
sys.exit(bool(violations(report)))
