"""Writes a random model and its input as a script, from a seed.

A template is Python with holes:

- `$f`, `$i`, `$b`: a float, an integer or a boolean. `$s` is a float below 16 in size, `$p` one
  from 0.5 up, and `$n` an integer from 0 to 3. `$F`, `$I`, `$B` and `$N` are deeper, and bounded.
- `$centre`, `$near`, `$between`: the present cell; a cell and a position that may be read.
  `$x` is the present index along x, `$cell` the targets of a `nearby` loop, `$field` a float field.
- `$block`, alone on a line: more statements, which are mixed into `out_`. `$body`: more statements,
  and an emit to `$cell`. `$values`: the keywords of an emit.
- `$factors`: assigns a value for each field. `$weighted`: emits them to `$cell`, times a weight for
  each axis. `$ranges`: the headers of nested loops over `$cell`.

A name that ends in `_` gets a number. Every statement's `out_` reaches the state, so an error in
any statement changes the result.
"""

import itertools
import random
import re
import textwrap
from dataclasses import dataclass, field, replace

from random_models import expressions, statements
from random_models.statements import Template

#: This comment ends each line of a doubtful statement.
MAY_FAIL = "# may fail:"
#: One seed in this many has a doubtful statement (see `statements`). These are used in rotation, so
#: that each is tested equally often.
DOUBTFUL_EVERY = 4

HEAD = '''\
"""Random model {seed}."""

import enum
import itertools
import math
from collections import namedtuple
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np

import stratus
from stratus import Max, Min, Ordered, Sum, nearby

TABLE = np.array([0.1, -2.5, 3.0, 0.7, 1e-3])
MATRIX = np.arange(16.0).reshape(4, 4).T / 7
SINGLES = np.array([0.1, 0.7, 3.3, 2.0], "f4")
LAND = np.array([3, 5, 0, 200], "u1")
STENCIL = (1.0, 2.0, 1.0, 2.0, 4.0, 2.0, 1.0, 2.0, 0.1)
SETTINGS = SimpleNamespace(gain=1.7)
LIST = [0.5, -1.25, 2.0, 0.1]
OFFSETS = [(-1, 0), (1, 0), (0, -1), (0, 1), (2, 3)]
ERRORS = {{0: 1.0, 1: 2.5, 3: 0.5}}
NAMED = {{"gain": 0.75, "unused": None}}
Pair = namedtuple("Pair", "low high")


@dataclass(frozen=True)
class Air:
    scale: float
    base: float = 1.25

    def density(self, z):
        return self.base - z * self.scale / 16

    @property
    def twice(self):
        return 2 * self.scale


AIR = Air(0.5)


def soft(x):
    return x / (1 + abs(x) / 16)


def coarse(x):
    return math.floor(x * 64 + 0.37) / 64

'''

TAIL = '''
shape, periodic, until, seed, stop = {shape}, {periodic}, 3, {seed}, {stop}
levels = {levels}
heights = levels
if levels and levels[1:] and seed % 2:
    # Each column has its own heights, and spans all the levels.
    heights = np.random.default_rng(seed).uniform(0, 20, shape)
    heights[0] *= -1
    heights += np.reshape(levels, (-1, 1, 1))
grid = stratus.Grid(shape, periodic=periodic, levels=heights)
random = np.random.default_rng(seed)


def values(dtype, size):
    """Some are whole or half, so that ties and zeros occur."""
    dtype, size = np.dtype(dtype).base, np.empty(size, dtype).shape
    drawn = random.normal(size=size) * 3
    return np.where(random.random(size) < 0.2, np.round(drawn * 2) / 2, drawn).astype(dtype)


def batch(rows, crowded=0):
    columns = {{name: values(dtype, rows) for name, dtype in model.observation.items()}}
    for name in model.missing_observation:
        columns[name][columns[name] > 2] = np.nan
    for axis, n, wraps in zip("xyz", (*shape[::-1], 1, 1), (*periodic[::-1], False, False)):
        at = random.uniform(-0.1 * n, 1.1 * n, rows)
        at = np.where(random.random(rows) < 0.2, np.round(at * 2) / 2, at)
        width = 3 if axis == "x" else 0.9
        at[rows - crowded :] = random.integers(n) + width * random.uniform(-0.5, 0.5, crowded)
        columns[axis] = at.clip(0, n - 0.25 if wraps else n - 1)
    if levels:
        columns["height"] = np.interp(columns.pop("z"), range(shape[0]), levels)
    return columns


initial = {{name: values(dtype, shape) for name, dtype in model.state.items()}}
for name in model.missing_state:
    initial[name][initial[name] > 2] = np.nan
batches = [(1, batch({rows} + {crowded}, {crowded})), (2, batch(5), {lifetime})]
own_reach = model.reach
variant = seed % {variants}
if variant in (1, 2):
    model.reach = tuple(cells + int(random.integers(2)) for cells in own_reach)
if variant == 1:
    batches = [(*batches[0], None, own_reach), (*batches[1], own_reach)]
if variant == 2:
    model.kinds, model.observation["kind"] = dict.fromkeys("abc", own_reach), "i4"
    for _, columns, *_ in batches:
        columns["kind"] %= 3
if variant == 3:
    model.outside = True
    for axis, n, wraps, cells in zip("xyz", shape[::-1], periodic[::-1], own_reach[::-1]):
        if (at := batches[0][1].get(axis)) is not None and not wraps:
            at += random.uniform(0, cells, len(at)) * (1 * (at == n - 1) - (at == 0))
ends = [n if wraps else n - 1 for n, wraps in zip(shape, periodic)]
# These rows are dropped.
batches[0][1]["x"][0], batches[1][1]["value"][1] = -99, np.inf
assignments = [(2, {{name: values(model.state[name], shape) for name in {assigned}}})]
assignments = assignments if assignments[0][1] else []
# Other limits of unrolling, which must not change the answer.
limits = {{"MAX_COPIES": int(random.choice([3, 16, 16]))}}
limits["MAX_UNROLLED_SIZE"] = int(2 ** random.uniform(4, 9))

if __name__ == "__main__":
    from stratus.model.compiler import unrolling

    model.cross_check = False
    for compiled, changes in [(True, {{}}), (False, {{}}), (True, limits)]:
        vars(unrolling).update(changes)
        options = {{"grid": grid, "seed": seed, "stop": stop, "compiled": compiled}}
        options |= {{"assignments": assignments, "invalid": "drop"}}
        print(compiled, changes, stratus.reference(model, initial, batches, until, **options))
'''

FOLDS = ["Sum(2**-24)", "Sum(2**-40)", "Sum(2**-40)", "Sum(0.001)", "Sum(1)", "Min()", "Max()"]


@dataclass(frozen=True)
class Scope:
    """What code at some place can use."""

    offers: frozenset[str]
    floats: tuple[str, ...]
    integers: tuple[str, ...]
    #: The present cell's indices, and how far from it `state` may be read.
    centre: tuple[str, ...]
    read: tuple[int, ...]
    #: The results of the statements so far.
    results: tuple[str, ...] = ()
    depth: int = 0


@dataclass
class Writer:
    """Writes one script."""

    random: random.Random
    module: list[str] = field(default_factory=list)
    numbers: itertools.count = field(default_factory=itertools.count)
    #: Whether models may have exact transitions, and emit vectors one cell at a time.
    HAS_ARRAYS = True
    #: How many further observations lie in a few neighbouring cells of one row.
    CROWDED_ROWS = 0
    #: Three models in this many have shorter reaches, or observations outside the grid.
    VARIANTS = 7

    def script(self, seed: int, wanted: str | None) -> str:
        draw, self.seed = self.random, seed
        number, rest = divmod(seed, DOUBTFUL_EVERY)
        doubtful = None if rest else statements.DOUBTFUL[number % len(statements.DOUBTFUL)]
        doubtful = {t.name: t for t in statements.DOUBTFUL}[wanted] if wanted else doubtful
        needs = doubtful and (doubtful.needs or draw.choice(["trigger", "aggregate"]))
        declaration = self.declare(ordered=needs == "ordered" or draw.random() < 0.12)
        stages = [self.stage(number) for number in range(self.stage_count)]
        trigger = self.trigger(doubtful if needs == "trigger" else None)
        aggregate = self.aggregate(doubtful if needs != "trigger" else None)
        shape = {
            1: [draw.randint(150, 300)],
            2: [draw.randint(14, 22), draw.randint(14, 22)],
            3: [draw.randint(2, 5), draw.randint(9, 12), draw.randint(9, 12)],
        }[self.ndim]
        # The planner keeps a grid whole if the sweeps of each half would cover nearly all of it.
        if self.ndim == 3 and self.substeps + self.stage_count > 1:
            shape[-1] *= 2
        periodic = tuple(draw.random() < 0.25 for _ in shape)
        rows = 12 if self.ndim == 3 else 30
        assigned = [name for name in self.state if draw.random() < 0.2]
        inputs = {"rows": rows, "lifetime": draw.choice([None, None, 1, 3]), "assigned": assigned}
        inputs |= {"crowded": self.CROWDED_ROWS, "variants": self.VARIANTS}
        inputs["stop"] = 'stratus.Below("value", 0)' if self.sums and draw.random() < 0.5 else None
        has_levels = self.ndim == 3 and not periodic[0] and draw.random() < 0.5
        inputs["levels"] = sorted(draw.sample(range(0, 9000, 50), shape[0])) if has_levels else None
        tail = TAIL.format(shape=tuple(shape), periodic=periodic, seed=seed, **inputs)
        return "\n".join(
            [HEAD.format(seed=seed), *self.module, declaration, *stages, trigger, aggregate, tail]
        )

    def folds(self) -> list[str]:
        """The folds that the fields of the transition are drawn from."""
        # Sums whose quanta are powers of two have their own loops in the kernel.
        return FOLDS[:3] if self.random.random() < 0.6 else FOLDS

    def declare(self, ordered: bool) -> str:
        draw = self.random
        self.ndim, self.ordered = draw.choice([1, 2, 2, 2, 3, 3]), ordered
        #: Global sums: what the functions may read of them, and whether the aggregate adds to them.
        self.sums = ("soft(state.statistics.value)",) * (draw.random() < 0.3)
        self.counts_cells = draw.random() < 0.3
        self.substeps, self.stage_count = draw.choice([(1, 0)] * 7 + [(2, 0), (1, 2), (2, 1)])
        self.draws = draw.random() < 0.2
        self.indices = ("k", "j", "i")[-self.ndim :]

        def margin(least: int) -> tuple[int, ...]:
            # Halos add up over sweeps, and a grid is not divided if its halo is too wide.
            most = 1 if self.substeps + self.stage_count > 1 else 2 if self.ndim == 3 else 3
            return tuple(draw.randint(least, most) for _ in self.indices)

        self.reach, self.neighbours = margin(int(draw.random() < 0.85)), margin(0)
        self.read = tuple(cells + draw.randint(cells == 0, 1) for cells in self.reach)
        extra = draw.choices(["f4", "f4", "f4", "f8", "i4", "i8"], k=draw.randint(0, 4))
        fields = [("t", "f8"), *zip("uvwq", extra, strict=False)]
        self.state = dict(draw.sample(fields, len(fields)))
        folds = ["Ordered()"] if ordered else self.folds()
        names = ["a", "size"] if ordered else ["a", "b", "c", "d", "e"][: draw.randint(1, 5)]
        self.transition = {name: draw.choice(folds) for name in names}
        self.exact = self.HAS_ARRAYS and not ordered and draw.random() < 0.4
        for name in names if self.exact else ():
            self.transition[name] = draw.choice([self.transition[name], "Sum()", "Sum()"])
        #: The size of the vector `m` of the state and of the transition, if there is one.
        self.members = draw.choice([0, 0, 0, 1, 3, 20])
        state, vector = self.state, ""
        if self.members:
            fields.insert(0, ("m", (draw.choice(["f4", "f8"]), self.members)))
            state = dict(draw.sample([fields[0], *state.items()], len(state) + 1))
            fold = "Ordered(" if ordered else draw.choice(["Sum(", "Sum(2**-30, ", "Max("])
            vector = f", 'm': {fold}size={self.members})"
        observation = {"value": draw.choice(["f4", "f8"]), "kind": draw.choice(["i4", "i8"])}
        observation |= {"x": "f8"} if draw.random() < 0.3 else {}
        #: Whether the state and an observation have a field `gap` that may be missing. The state
        #: then also has the static field `land`.
        self.has_gaps = draw.random() < 0.25
        gap = {"gap": draw.choice(["f4?", "f8?"])} if self.has_gaps else {}
        state, observation = state | gap | ({"land": "f4"} if gap else {}), observation | gap
        scratch = {"s": "f4"} if self.stage_count else None
        transition = ", ".join(f"{name!r}: {fold}" for name, fold in self.transition.items())
        return (
            f"model = stratus.Model(\n    state={state},\n    observation={observation},\n"
            f"    transition={{{transition}{vector}}},\n"
            f"    statistics={{'count': Sum(1), 'value': Sum({draw.choice(['2**-40', ''])})}},\n"
            f"    reach={self.reach},\n    read={self.read},\n    neighbours={self.neighbours},\n"
            f"    substeps={self.substeps},\n"
            f"    scratch={scratch},\n"
            "    diagnostics={'miss': 'f8', 'flag': 'i4'},\n"
            f"    lifetime={draw.choice([1, 2, None])},\n"
            "    parameters={'gain': 0.3, 'profile': np.linspace(0.5, 2, 7)},\n)\n\n"
        )

    def trigger(self, doubtful: Template | None) -> str:
        axes = "zyx"[-self.ndim :]
        centre = tuple(f"c{axis}" for axis in axes)
        floats = (
            "obs.value",
            "obs.value",
            *(f"(obs.{axis} - c{axis})" for axis in axes),
            *self.sums,
            *[_filled("obs.gap"), _filled("state.interpolate(obs).gap")] * self.has_gaps,
        )
        floats += ("obs.random()",) * self.draws
        integers = ("obs.kind", "state.iteration", "state.substep", *centre)
        scope = Scope(frozenset(["trigger"]), floats, integers, centre, self.read)
        lines = [f"c{axis} = math.floor(obs.{axis} + 0.5)" for axis in axes]
        if self.seed % 7 == 3:
            lines += [f"{c} = min(max({c}, 0), ends[{n}])" for n, c in enumerate(centre)]
        body, scope = self.statements(scope, self.random.randint(1, 2), doubtful)
        lines += body
        if doubtful:
            lines.append(self.fill("emit($centre, $values)", scope))
        if self.members and not self.HAS_ARRAYS:
            code = "emit.spread(obs, $window, m=state.interpolate(obs).m * $F)"
            spread = self.fill(code, scope)
            # Interpolating several members keeps a trigger in the sandbox, so long vectors do not.
            lines += [spread] * (self.members <= 3)
        elif self.members:
            code = "m = state.interpolate(obs).m * $F - state.interpolate($between).m"
            emits = ["emit($centre, m=m)", "for $cell in nearby(obs):\n    emit($cell, m=m * i)"]
            lines.append(self.fill(f"{code}\n{self.random.choice(emits)}", scope))
        for _ in range(self.random.choice([1, 1, 2, 3])):
            lines.append(self.expand(self.choose(statements.EMITS, scope), scope)[0])
        if self.random.random() < 0.3:
            lines.append(self.fill("if $B:\n    emit.diagnostics(miss=$F, flag=$I)", scope))
        return _function("@model.trigger\ndef trigger(obs, state, emit):", lines)

    def stage(self, number: int) -> str:
        centre = tuple(f"cell.{axis}" for axis in "zyx"[-self.ndim :])
        floats = ("cell.t", "cell.s", *("cell.random()",) * self.draws, *self.sums)
        scope = Scope(frozenset(), floats, ("state.substep", *centre), centre, self.neighbours)
        lines, scope = self.statements(scope, 1)
        lines.append(self.fill("cell.s = soft($F + state[$near].s)", scope))
        lines.append(f"cell.t = soft({_mixed([*scope.results, 'cell.t'])})")
        return _function(f"@model.stage\ndef stage{number}(cell, state):", lines)

    def aggregate(self, doubtful: Template | None) -> str:
        centre = tuple(f"cell.{axis}" for axis in "zyx"[-self.ndim :])
        whole = [f"cell.{name}" for name, dtype in self.state.items() if dtype[0] == "i"]
        floats = (*(f"cell.{name}" for name in self.float_fields()), *self.sums)
        floats += ("cell.s",) * bool(self.stage_count) + ("cell.random()",) * self.draws
        offers = frozenset(["aggregate", "ordered"] if self.ordered else ["aggregate"])
        if self.ordered:
            lines = ["got = 0.0", "for record in total:"]
            lines.append("    got = soft(0.75 * got + record.a - record['size'] / 3)")
        else:
            terms = [f"min(max(total.{name}, -999.0), 999.0)" for name in self.transition]
            lines = [f"got = soft({_mixed(terms)})"]
        if self.members:
            got = "sum(total.m, np.zeros(1))" if self.ordered else "total.m.clip(-999, 999)"
            lines.append(f"cell.m = cell.m / 2 + {got} / 8")
            floats = (*floats, "float(cell.m[-1])")
        integers = ("cell.iteration", *centre, *whole)
        scope = Scope(offers, floats, integers, centre, self.neighbours, ("got",))
        body, scope = self.statements(scope, self.random.randint(1, 3), doubtful)
        lines += body
        for name, dtype in self.state.items():
            value = f"soft({_mixed([*scope.results, 'cell.t'])})" if name == "t" else "$F"
            lines.append(self.fill(f"cell.{name} = {'$I' if dtype[0] == 'i' else value}", scope))
        if self.members:
            lines.append(self.fill("cell.m[::2] -= state[$near].m[::-2] / 4 + $F", scope))
        if self.has_gaps:
            lines.append(self.fill(f"cell.t += {_filled('cell.gap')} / 8 + cell.land / 16", scope))
            lines.append(self.fill("cell.gap = $s if $B else -soft(cell.gap)", scope))
        if self.draws:
            lines.append("cell.t += coarse(cell.normal()) / 8")
        if self.counts_cells:
            lines.append(self.fill("if $B:\n    emit.statistics(count=1, value=$F)", scope))
        arguments = "cell, total, state" + ", emit" * self.counts_cells
        return _function(f"@model.aggregate\ndef aggregate({arguments}):", lines)

    def float_fields(self) -> list[str]:
        return [name for name, dtype in self.state.items() if dtype[0] == "f"]

    def statements(
        self, scope: Scope, count: int, doubtful: Template | None = None
    ) -> tuple[list[str], Scope]:
        """Some statements, and the scope after them. The doubtful one comes last."""
        lines = []
        for _ in range(count):
            code, result = self.expand(self.choose(statements.ORDINARY, scope), scope)
            lines.append(code)
            scope = replace(scope, results=(*scope.results, result))
        if doubtful:
            code, result = self.expand(doubtful, scope, f"  {MAY_FAIL} {doubtful.name}")
            # Each line of the doubtful statement is marked, so that `verdict` can delete it.
            lines += [
                f"doubt = 0.5\n{code}\ndoubt = soft(float({result}))  {MAY_FAIL} {doubtful.name}"
            ]
            scope = replace(scope, results=(*scope.results, "doubt"))
        return lines, scope

    def choose(self, templates: list[Template], scope: Scope) -> Template:
        fitting = [
            template
            for template in templates
            if template.needs in {"", *scope.offers}
            and (scope.depth < 2 or "$block" not in template.code)
        ]
        return self.random.choices(fitting, [template.weight for template in fitting])[0]

    def expand(self, template: Template, scope: Scope, mark: str = "") -> tuple[str, str]:
        """A template's code, and the name of its result."""
        number = next(self.numbers)

        def finish(code: str) -> str:
            code = self.fill(re.sub(r"\b([A-Za-z]+)_\b", rf"\g<1>{number}", code), scope)
            code = re.sub(
                r"^( *)\$(block|body|long_body)$",
                lambda hole: textwrap.indent(self.nested(hole[2], scope, f"out{number}"), hole[1]),
                code,
                flags=re.MULTILINE,
            )
            return "\n".join(line + mark for line in code.splitlines())

        if template.module:
            self.module.append(finish(template.module) + "\n\n")
        return finish(template.code), f"out{number}"

    def nested(self, hole: str, scope: Scope, result: str) -> str:
        scope = replace(scope, offers=scope.offers - {"trigger"}, depth=scope.depth + 1)
        if hole == "block":
            lines, inner = self.statements(scope, self.random.randint(1, 2))
            mixed = _mixed([result, *inner.results[len(scope.results) :]])
            return "\n".join([*lines, f"{result} = soft({mixed})"])
        distances = [f"({n} - obs.{a})" for n, a in zip(self.indices[::-1], "xyz", strict=False)]
        scope = replace(
            scope,
            floats=(*scope.floats, *distances, *distances),
            integers=(*scope.integers, *self.indices),
            centre=self.indices,
            read=tuple(a - b for a, b in zip(self.read, self.reach, strict=True)),
        )
        count = self.random.randint(5, 7) if hole == "long_body" else self.random.randint(0, 2)
        lines, scope = self.statements(scope, count)
        return "\n".join([*lines, self.fill("emit($cell, $values)", scope)])

    def fill(self, code: str, scope: Scope, depth: int = 0) -> str:
        """Fills the holes that are expressions."""
        holes = r"\$(?!block|body|long_body)(\w+)"
        return re.sub(holes, lambda hole: self.hole(hole[1], scope, depth), code)

    def hole(self, name: str, scope: Scope, depth: int) -> str:
        draw = self.random
        derived = {
            "s": "soft($f)",
            "p": "(0.5 + abs($s))",
            "n": "($i % 4)",
            "window": draw.choice(expressions.WINDOWS),
        }
        if name in derived:
            return self.fill(derived[name], scope, depth)
        bounded = {"F": "$s", "I": "($i % 41 - 20)", "B": "$b", "N": "$n"}
        if name in bounded:
            return self.fill(bounded[name], scope, draw.choice([0, 1, 1, 2]))
        if name in ("f", "i", "b"):
            return self.expression(name, scope, depth)
        return self.place(name, scope)

    def expression(self, kind: str, scope: Scope, depth: int) -> str:
        draw = self.random
        if depth > 0:
            code = draw.choice(self.expression_choices(kind))
            return self.fill(code, scope, depth - draw.choice([1, 1, 2]))
        if kind == "b":
            return self.fill(draw.choice(["($f > 0.25)", "($i % 3 == 1)"]), scope)
        if draw.random() < 0.15:
            return draw.choice(["0.1", "(-2.5)", "3.0"] if kind == "f" else ["1", "(-7)", "0"])
        return draw.choice([*scope.floats, *scope.results] if kind == "f" else scope.integers)

    def expression_choices(self, kind: str) -> list[str]:
        return {"f": expressions.FLOATS, "i": expressions.INTEGERS, "b": expressions.BOOLEANS}[kind]

    def place(self, name: str, scope: Scope) -> str:
        """Fills a template's hole whose code depends on the model's declaration."""
        draw, around = self.random, list(zip(scope.centre, scope.read, strict=True))
        match name:
            case "cell":
                return ", ".join(self.indices)
            case "centre":
                return ", ".join(scope.centre)
            case "x":
                return scope.centre[-1]
            case "near":
                return ", ".join(f"{at} + {draw.randint(-most, most)}" for at, most in around)
            case "between":
                return ", ".join(f"{at} + {draw.uniform(-most, most):.2f}" for at, most in around)
            case "field":
                return draw.choice(self.float_fields())
            case "values":
                others = [name for name in list(self.transition)[1:] if draw.random() < 0.8]
                first = f"a=soft({_mixed([*scope.results, '$F'])})"
                return self.fill(", ".join([first, *(f"{name}=$F" for name in others)]), scope)
        return self.separable(name, scope)

    def separable(self, name: str, scope: Scope) -> str:
        """Fills a hole of a loop whose weight is a product of one factor for each axis."""
        draw, axes = self.random, list(zip(self.indices, "zyx"[-len(self.indices) :], strict=True))
        match name:
            case "factors":
                return self.fill("\n".join(f"factor_{it} = $F" for it in self.transition), scope)
            case "ranges":
                loops = [
                    f"for {n} in range({at} - {draw.randint(0, most)}, {at} + {most + 1}):"
                    for n, at, most in zip(self.indices, scope.centre, self.reach, strict=True)
                ]
                draw.shuffle(loops)
                return "\n".join(" " * depth + loop for depth, loop in enumerate(loops))
            case "weighted":
                weights = [f"(w{n} := soft({n} - obs.{axis}))" for n, axis in axes]
                again = [f"w{n}" for n, _ in axes]
                values = [
                    f"{field}={' * '.join(again if number else weights)} * factor_{field}"
                    for number, field in enumerate(self.transition)
                ]
                return f"emit({', '.join([*self.indices, *values])})"
        raise KeyError(f"${name} is no hole")


def _filled(value: str) -> str:
    return f"(0.5 if math.isnan({value}) else {value})"


def _mixed(terms: list[str]) -> str:
    return " + ".join(f"{term} / {number}" for number, term in enumerate(terms, 2))


def _function(head: str, lines: list[str]) -> str:
    return head + "\n" + textwrap.indent("\n".join(lines), "    ") + "\n\n"


def write(seed: int, doubtful: str | None = None) -> str:
    """Writes the script for `seed`. `doubtful` names a statement that it must contain."""
    return Writer(random.Random(seed)).script(seed, doubtful)
