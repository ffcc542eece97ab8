"""Valid models that cost a node far more than their size suggests."""

import base64

import numpy as np

import stratus

#: With this many loop passes, a cell takes a fraction of a second and a block takes hours.
SLOW_TURNS = 50_000_000

#: Iterates the logistic map as often as each cell's `turns` says.
spinning = stratus.Model(
    state={"t": "f8", "turns": "i8"},
    observation={"v": "f4"},
    transition={"w": stratus.Sum(2**-24)},
    reach=1,
    lifetime=50,
    # Plain Python could not finish one cell.
    cross_check=False,
)


@spinning.trigger
def _trigger(obs, state, emit):
    pass


@spinning.aggregate
def _aggregate(cell, total):
    for _ in range(cell.turns):
        cell.t = 3.9 * cell.t * (1 - cell.t)


def spinning_state(turns: int, side: int = 512) -> dict[str, np.ndarray]:
    return {"t": np.full((side, side), 0.3), "turns": np.full((side, side), turns)}


def memory_to_compile(live_locals: int = 40_000, blocks: int = 100_000) -> dict:
    """A module with many live locals in many blocks. By default its 480 kB take gigabytes."""
    reads = b"".join(b"\x20" + _leb(n) + b"\x1a" for n in range(live_locals))
    declared = b"\1" + _leb(live_locals) + b"\x7f"
    return _model(declared + b"\x02\x40\x0b" * blocks + reads + b"\x0b", 0)


def time_to_compile() -> dict:
    """A 160 kB module that takes many minutes to compile: 20,000 functions of 1,000 parameters."""
    return _model(b"\0\x0b", 20_000)


def large_native_code() -> dict:
    """A 2 kB module that compiles to over a megabyte: 20 functions of 1,000 parameters."""
    return _model(b"\0\x0b", 20)


def _model(aggregate: bytes, wide_functions: int) -> dict:
    """The JSON of a model with a trigger that does nothing."""
    wide = b"\x60" + _vector([b"\x7f"] * 1000) * 2
    bodies = [b"\0\x20\0\x28\2\xc8\1\x0b", aggregate, *[b"\0\0\x0b"] * wide_functions]
    sections = {
        1: [b"\x60\1\x7f\1\x7f", b"\x60\1\x7f\0", wide],
        2: [_sized(b"env") + _sized(b"__linear_memory") + b"\2\0\0"],
        3: [b"\0", b"\1", *[b"\2"] * wide_functions],
        7: [_sized(b"trigger") + b"\0\0", _sized(b"aggregate") + b"\0\1"],
        9: [b"\3\0" + _vector([_leb(n + 2) for n in range(wide_functions)])],
        10: [_sized(body) for body in bodies],
    }
    module = b"".join(bytes([kind]) + _sized(_vector(items)) for kind, items in sections.items())
    model = spinning.compile(2).to_json()
    version = base64.b64decode(model["module"])[-4:]
    module = b"\0asm\1\0\0\0" + module + b"\0" + _sized(_sized(b"stratus") + version)
    return {**model, "module": base64.b64encode(module).decode()}


def _leb(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _leb(number >> 7)


def _sized(content: bytes) -> bytes:
    return _leb(len(content)) + content


def _vector(items: list[bytes]) -> bytes:
    return _leb(len(items)) + b"".join(items)
