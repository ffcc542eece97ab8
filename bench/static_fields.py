"""What a field that never changes, such as terrain, adds to the bytes of each commit.

Run `python -m bench.static_fields`. It counts the bytes of the second copies, which are the
records that the runners flush.
"""

import time

import numpy as np

import stratus

SHAPE, ITERATIONS, REPORT_S = (20, 200, 200), 48, 2


def bytes_per_cell(cluster: stratus.Cluster, static: dict[str, str]) -> float:
    model = stratus.Model(state={"t": "f4"} | static, neighbours=1)

    @model.aggregate
    def diffuse(cell, total, state):
        cell.t += 0.1 * (state[cell.z, cell.y, cell.x - 1].t - cell.t)

    def copied() -> int:
        time.sleep(REPORT_S)
        return sum(node["counters"]["copy_bytes"] for node in cluster.status()["nodes"])

    random = np.random.default_rng(0)
    initial = {name: (1000 * random.random(SHAPE)).astype(it) for name, it in model.state.items()}
    sim = cluster.simulation(f"static-{'-'.join(static)}", model, initial)
    sim.run(until=1)
    before = copied()
    sim.run(until=1 + ITERATIONS)
    return (copied() - before) / ITERATIONS / np.prod(SHAPE)


if __name__ == "__main__":
    with stratus.LocalCluster(nodes=3) as local:
        many = {f"soil{number}": "f4" for number in range(8)}
        for fields in [{}, {"terrain": "f4"}, {"depth": "f8"}, {"land": "i4"}, many]:
            print(f"{bytes_per_cell(local, fields):.2f} bytes a cell with {list(fields.values())}")
