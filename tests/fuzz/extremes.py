"""Definitions that are well formed, but have each size and number at or near a limit."""

import functools
import math
import random
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa

import stratus

MAX_FIELDS = 256
SHAPES = [[1], [8], [70_000], [1, 1], [300, 2], [1, 1, 1], [2, 3, 4], [130, 1, 5], [9, 20, 20]]
#: Text that a JSON, Zarr or metrics library might give a meaning to.
KEYS = [
    *("", "a", "z", "\n", "\0", '"', "\\", "\u2028", "😀" * 100, "/", "..", "zarr.json"),
    *("coordinates", "_FillValue", "stratus_digest", "__proto__", "$ref", "$"),
    *("$serde_json::private::RawValue", "$serde_json::private::Number"),
]
SCALARS = [None, True, 0, -0.0, 5e-324, 1.7976931348623157e308, -(1 << 63), (1 << 64) - 1, *KEYS]
#: The largest value that a sum takes, in quanta, less a little.
MAX_QUANTA = 0.99 * 2**63


@dataclass(frozen=True)
class Form:
    """A model's parameters. Compiling is slow, so several simulations share one model."""

    dimensions: int
    state: int = 1
    observation: int = 1
    transition: int = 1
    statistics: int = 0
    fold: str = "Max"
    quantum: float = 2.0**-24
    reach: int = 0
    name_bytes: int = 4

    @staticmethod
    def draw(rng: random.Random) -> "Form":
        lists = ["state", "observation", "transition", "statistics"]
        sizes = {name: rng.choice([1, 2, 3]) for name in lists}
        # An observation has three fields for its position too.
        longest = rng.choice(lists)
        sizes[longest] = MAX_FIELDS - 3 * (longest == "observation")
        dimensions = rng.choice([1, 2, 3])
        return Form(
            dimensions,
            fold=rng.choice(["Sum", "Min", "Max"]),
            quantum=rng.choice([1e-100, 2.0**-24, 1.0, 1e100]),
            reach=rng.choice([0, 1, 128 if dimensions == 1 else 3]),
            name_bytes=rng.choice([4, 64]),
            **sizes,
        )

    def names(self, letter: str, count: int) -> list[str]:
        return [f"{letter}{n:03}".ljust(self.name_bytes, "_") for n in range(count)]

    @functools.cache  # noqa: B019
    def model(self) -> stratus.Model:
        """A model whose statistics sum the first observed field, and whose cells count steps."""
        state, observed = self.names("c", self.state), self.names("o", self.observation)
        emitted, summed = self.names("e", self.transition), self.names("s", self.statistics)
        fold = stratus.Sum(self.quantum) if self.fold == "Sum" else getattr(stratus, self.fold)()
        model = stratus.Model(
            state={name: ("f4", "f8", "i4", "i8")[n % 4] for n, name in enumerate(state)},
            observation=dict.fromkeys(observed, "f8"),
            transition=dict.fromkeys(emitted, fold),
            statistics={name: stratus.Sum(self.quantum) for name in summed},
            reach=self.reach,
            lifetime=1 << 48,
        )
        source = f"""
def trigger(obs, state, emit):
    for cell in nearby(obs):
        emit(cell, {", ".join(f"{name}={self.quantum}" for name in emitted)})
    {f"emit.statistics({', '.join(f'{name}=obs.{observed[0]}' for name in summed)})" * bool(summed)}

def aggregate(cell, total):
    {"; ".join(f"cell.{name} += 1" for name in state)}
"""
        exec(source, functions := {"nearby": stratus.nearby})
        model.trigger(functions["trigger"])
        model.aggregate(functions["aggregate"])
        return model

    def batch(self, shape: list[int], rows: int, quanta: float) -> pa.Table:
        """Observations that all lie in the last cell, so that one block computes each whole sum."""
        place = {axis: n - 1.0 for axis, n in zip("zyx"[-len(shape) :], shape, strict=True)}
        values = dict.fromkeys(self.names("o", self.observation), quanta * self.quantum)
        return pa.table({name: np.full(rows, value) for name, value in (place | values).items()})

    def draw_batch(self, rng: random.Random, shape: list[int]) -> pa.Table:
        work = (2 * self.reach + 1) ** self.dimensions * self.transition + 10 * self.observation
        rows = rng.choice([1, *2 * [min(200_000, 50_000_000 // work)]])
        return self.batch(shape, rows, rng.choice([1, MAX_QUANTA, -MAX_QUANTA]))


def definition(rng: random.Random, form: Form) -> dict[str, Any]:
    shape = rng.choice([shape for shape in SHAPES if len(shape) == form.dimensions])
    return {
        "shape": shape,
        "model": form.model().compile(len(shape)).to_json(),
        "periodic": [rng.random() < 0.3 for _ in shape],
        "retention": rng.choice([0, 1, (1 << 64) - 2, None]),
        "priority": rng.choice([0, -1, -(1 << 31)]),
        "readers": [f"u{n}".ljust(128, "-") for n in range(rng.choice([0, 256]))],
        "metadata": _metadata(rng, form, shape),
    }


def _metadata(rng: random.Random, form: Form, shape: list[int]) -> dict[str, Any]:
    dimensions = rng.sample(KEYS, len(shape))
    along = rng.sample(range(len(shape)), rng.randrange(len(shape) + 1))
    coordinate = {
        "dimensions": [dimensions[axis] for axis in along],
        "values": [rng.choice([0, -(1 << 31)])] * math.prod(shape[axis] for axis in along),
        "dtype": rng.choice(["f4", "f8", "i4", "i8"]),
        "attributes": _object(rng, 2),
    }
    deep = functools.reduce(lambda inner, _: [inner], range(rng.choice([0, 120])), 1)
    return {
        "dimensions": dimensions,
        "attributes": _object(rng, 3) | {"deep": deep, "long": "a" * rng.choice([0, 100_000])},
        "fields": {form.names("c", 1)[0]: _object(rng, 2)},
        "coordinates": {rng.choice(["x", "😀", "\n", "c"]): coordinate},
        "deadline_s": rng.choice([None, 0.0, -1.0, 1e308]),
    }


def _object(rng: random.Random, depth: int) -> dict[str, Any]:
    def value() -> Any:
        if depth == 0 or rng.random() < 0.5:
            return rng.choice(SCALARS)
        inner = _object(rng, depth - 1)
        return rng.choice([inner, [inner, rng.choice(SCALARS)]])

    return {key: value() for key in rng.sample(KEYS, rng.randrange(4))}
