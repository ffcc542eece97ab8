"""Starting inputs for the fuzzers, both valid and hostile."""

import base64
import io
import json
import struct
from pathlib import Path

import pyarrow as pa

from http_api import bombs
from http_api.client import arrow, parquet, table
from stratus.model.compiler import abi

ROOT = Path(__file__).parents[2]

_OUTPUT = f"(i32.load offset={8 * abi.Slot.OUTPUT} (local.get 0))"
#: Hostile WebAssembly for a module's trigger or aggregate, which our compiler would never emit.
DEEDS = [
    "unreachable",
    "(i32.store (i32.const -4) (i32.const 1))",
    "(drop (call $trigger (local.get 0)))",
    "(drop (memory.grow (i32.const 65535)))",
    "(call $flush (i32.const -1))",
    "(memory.fill (local.get 0) (i32.const 255) (i32.const 4096))",
    f"(f32.store {_OUTPUT} (f32.const nan))",
    f"(i64.store {_OUTPUT} (i64.const -1)) (call $flush (i32.add {_OUTPUT} (i32.const 64)))",
    "(call $fail (i32.const 99) (i32.const -1) (i64.const -1) (i64.const 0) (i64.const 0))",
]
#: An endless loop. Stopping it takes seconds, so it is tried only on the live cluster.
ENDLESS = "(loop (br 0))"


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


def hostile_tables() -> list[bytes]:
    rows = [bombs.too_many_rows(encode) for encode in (parquet, lambda rows: arrow(rows, "zstd"))]
    return [*rows, bombs.gigabytes(), bombs.claiming_a_terabyte(), bombs.nested_beyond_any_stack()]


def hostile_modules(deeds: list[str]) -> list[bytes]:
    """Well-formed modules with each of `deeds` in the trigger, and in the aggregate."""
    from wasmtime import wat2wasm

    version = "".join(f"\\{byte:02x}" for byte in struct.pack("<I", abi.VERSION))
    texts = [
        f"""(module (@custom "{abi.VERSION_SECTION.decode()}" "{version}")
            (import "env" "__linear_memory" (memory 0))
            (import "env" "flush" (func $flush (param i32)))
            (import "env" "fail" (func $fail (param i32 i32 i64 i64 i64)))
            (func $trigger (export "trigger") (param i32) (result i32) {trigger} {_OUTPUT})
            (func (export "aggregate") (param i32) {aggregate}))"""
        for deed in deeds
        for trigger, aggregate in [(deed, ""), ("", deed)]
    ]
    return [bytes(wat2wasm(text)) for text in texts]


def for_target(target: str) -> list[bytes]:
    specimens = sorted((ROOT / "crates/kernel/tests/specimens").glob("*.json"))
    models = [json.loads(path.read_text()) for path in specimens]
    match target:
        case "table":
            return tables()
        case "module" | "formulas":
            return [base64.b64decode(model["module"]) for model in models] + hostile_modules(DEEDS)
        case "model":
            bare = {"module": "", "source": {"sites": [], "assignments": []}}
            return [json.dumps(model | bare).encode() for model in models]
        case "frames":
            return [2 * (struct.pack("<BQII", 0, 1, 8, 4) + b"half")]
    return [bytes(range(64))]
