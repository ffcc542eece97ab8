"""Times `ingest` of station tables as CSV and as Parquet: `python -m bench.tables`."""

import argparse
import itertools
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

import stratus

MODEL = stratus.Model({"t": "f4"}, {"t": "f4", "time": "f8", "hour": "i4"}, {"t": stratus.Sum()})
GRID = stratus.Grid.geographic(np.linspace(40, 50, 101), np.linspace(0, 10, 101))


@MODEL.trigger
def trigger(obs, state, emit):
    emit(int(obs.y), int(obs.x), t=obs.t)


@MODEL.aggregate
def aggregate(cell, total):
    cell.t += total.t


def stations(rows: int) -> pa.Table:
    random = np.random.default_rng(rows)
    seconds = random.integers(0, 86_400, rows)
    return pa.table(
        {
            "station": pa.array(random.integers(0, 99_999, rows)).cast(pa.string()),
            "time": np.datetime64("2026-05-01", "s") + seconds,
            "hour": seconds // 3600,
            "latitude": random.uniform(41, 49, rows).round(4),
            "longitude": random.uniform(1, 9, rows).round(4),
            "t": random.normal(15, 8, rows).round(2),
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 5_000_000])
    names = (f"tables-{number}" for number in itertools.count())
    sizes = parser.parse_args().rows
    with stratus.LocalCluster(nodes=2) as cluster, tempfile.TemporaryDirectory() as folder:
        for rows in sizes:
            paths = {kind: Path(folder, f"{rows}.{kind}") for kind in ("csv", "parquet", "hourly")}
            pyarrow.csv.write_csv(table := stations(rows), paths["csv"])
            pq.write_table(table, paths["parquet"])
            pq.write_to_dataset(table, paths["hourly"], ["hour"])
            seconds: dict[str, list[float]] = {kind: [] for kind in paths}
            for kind in [*paths] * 3:
                simulation = cluster.simulation(next(names), MODEL, {"t": 0}, grid=GRID)
                start = time.perf_counter()
                assert sum(ack.rows for ack in simulation.ingest(paths[kind])) == rows
                seconds[kind].append(round(time.perf_counter() - start, 3))
                simulation.delete()
            print(json.dumps({"rows": rows, "csv_bytes": paths["csv"].stat().st_size} | seconds))


if __name__ == "__main__":
    main()
