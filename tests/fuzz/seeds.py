"""Sound inputs for the fuzzers to start from."""

import base64
import io
import json
import struct
from pathlib import Path

import pyarrow as pa

from serving.client import arrow, parquet, table

ROOT = Path(__file__).parents[2]


def tables() -> list[bytes]:
    plain = table(20)
    mixed = plain.cast(pa.schema({"y": "f4", "x": "float16", "t": "f8"}))
    mixed = mixed.set_column(0, "y", pa.array(range(20), "u1"))
    mixed = mixed.append_column("site", pa.array(["a", None] * 10).dictionary_encode())
    mixed = mixed.append_column("gates", pa.array([[{"range": 1}]] * 20))
    bodies = []
    for rows in plain, mixed:
        bodies += [arrow(rows, codec) for codec in (None, "lz4", "zstd")]
        codecs = "none", "snappy", "gzip", "zstd", "lz4", "brotli"
        bodies += [parquet(rows, compression=codec) for codec in codecs]
        bodies.append(
            parquet(rows, compression="none", use_dictionary=False, data_page_version="2.0")
        )
        with pa.ipc.new_file(sink := io.BytesIO(), rows.schema) as writer:
            writer.write_table(rows)
        bodies.append(sink.getvalue())
    return bodies


def for_target(target: str) -> list[bytes]:
    specimens = sorted((ROOT / "crates/kernel/tests/specimens").glob("*.json"))
    models = [json.loads(path.read_text()) for path in specimens]
    match target:
        case "table":
            return tables()
        case "module":
            return [base64.b64decode(model["module"]) for model in models]
        case "model":
            bare = {"module": "", "source": {"sites": [], "assignments": []}}
            return [json.dumps(model | bare).encode() for model in models]
        case "frames":
            return [2 * (struct.pack("<BQII", 0, 1, 8, 4) + b"half")]
    return [bytes(range(64))]
