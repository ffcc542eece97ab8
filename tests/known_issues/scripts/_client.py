"""What the scripts about the Python client share."""

import sys
import tempfile
import traceback
from pathlib import Path

import stratus


def adding():
    """A model of one dimension whose cells count the iterations."""
    model = stratus.Model(state={"t": "f4"}, observation={"t": "f4"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t += 1

    return model


def main(find):
    """Runs `find(cluster, folder)`, which returns a description of the defect or `None`."""
    try:
        with tempfile.TemporaryDirectory() as folder, stratus.LocalCluster(2, threads=1) as cluster:
            defect = find(cluster, Path(folder))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"DEFECT: {defect}" if defect else "The bug did not show.")
    sys.exit(1 if defect else 0)
