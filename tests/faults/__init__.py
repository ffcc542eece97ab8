"""Real processes under real faults, with every promise checked against what clients saw.

Three parts that know little of each other:

- `clients` send batches, run iterations and read, and write every call to a `history`.
- `nemesis` breaks a `rig`: a local cluster whose links pass through a `switch`.
- `checker` holds a history against the promises, afterwards, with no cluster.

So the first and the last also serve a cluster on separate machines that someone else breaks:
see `python -m tests.faults --help`.
"""
