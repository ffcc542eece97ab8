"""Random aggregates with default arguments and views of vectors, against an ordinary call.

`compiled=False` has its own `cell` and its own way to call a function, so it could share a mistake
with the compiler. Here the oracle is the function itself, given a bare namespace.
"""

import argparse
import random
import runpy
import tempfile
import textwrap
import warnings
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np

import stratus

SIZE = 4
FIELDS = ("cell.p", "cell.q")
ARRAYS = (*FIELDS, "a", "b", "total.m")
DEFAULTS = ("", ", on=False", ", state, on=False", ", on=False, off=None", ", state=None, on=0")
REFUSAL = "has another name too"


def write(seed: int) -> str:
    """The source of an aggregate. All its numbers are small integers, so nothing is rounded."""
    draw = random.Random(seed)

    def value() -> str:
        form = draw.choice(["{}", "{}[:]", "{}[::-1]", "{}.copy()", "{} + 1", "2 * {}"])
        return form.format(draw.choice(ARRAYS))

    def block(depth: int, count: int) -> str:
        return textwrap.indent("\n".join(statement(depth) for _ in range(count)), "    ")

    def statement(depth: int) -> str:
        if depth < 2 and draw.random() < 0.25:
            head = draw.choice(["if cell.x % 2:", "for _ in range(cell.x):", "for _ in range(2):"])
            return f"{head}\n{block(depth + 1, draw.randint(1, 3))}"
        return draw.choice(
            [
                f"{draw.choice('ab')} = {value()}",
                f"{draw.choice(FIELDS)} = {value()}",
                f"{draw.choice(FIELDS)} += 1",
                f"{draw.choice(ARRAYS[:-1])} *= 2",
                f"{draw.choice(ARRAYS)}[1] = {draw.randint(5, 9)}",
                f"cell.t += {draw.choice(ARRAYS)}[1]",
            ]
        )

    parameters = draw.choice(DEFAULTS)
    first = f"a, b = {draw.choice(['cell.p[:]', 'cell.p + 3'])}, cell.q + 5"
    last = f"cell.t += {draw.choice(ARRAYS)}[1]" + " + (100 if on else 0)" * bool(parameters)
    body = block(0, draw.randint(2, 5))
    return f"def aggregate(cell, total{parameters}):\n    {first}\n{body}\n    {last}\n"


def judge(source: str) -> str:
    """ "agreed", "refused" or "wrong"."""
    with tempfile.TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
        (path := Path(folder) / "model.py").write_text(source)
        aggregate = runpy.run_path(str(path))["aggregate"]
        state = {"t": "f8", "p": ("f8", SIZE), "q": ("f8", SIZE)}
        model = stratus.Model(state, {}, {"m": stratus.Sum(size=SIZE)}, cross_check=False)
        model.trigger(lambda obs, state, emit: None)
        model.aggregate(aggregate)
        members = np.arange(3.0 * SIZE).reshape(3, SIZE)
        try:
            got = stratus.reference(model, {"t": np.zeros(3), "p": members, "q": -members})
        except stratus.ModelError as error:
            if REFUSAL not in str(error):
                raise
            return "refused"
    for x, row in enumerate(members):
        cell = SimpleNamespace(x=x, t=0.0, p=row.copy(), q=-row)
        aggregate(cell, SimpleNamespace(m=np.zeros(SIZE)), *[None] * (" state," in source))
        if not all(np.array_equal(got[name][x], getattr(cell, name)) for name in state):
            return "wrong"
    return "agreed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, default=2000)
    parser.add_argument("--from", dest="first", type=int, default=random.randrange(10**9))
    arguments, outcomes = parser.parse_args(), Counter[str]()
    for seed in range(arguments.first, arguments.first + arguments.models):
        outcomes[outcome := judge(write(seed))] += 1
        if outcome == "wrong":
            print(f"Seed {seed} differs from Python:\n{write(seed)}")
    print(f"From seed {arguments.first}: {dict(outcomes)}")
    return int("wrong" in outcomes)


if __name__ == "__main__":
    raise SystemExit(main())
