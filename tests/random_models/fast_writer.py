"""Writes random models that use only what the fast path takes.

Few of `writer`'s models take the fast path. A cluster computes these with formulas, and the
reference runs them in the sandbox, so their verdicts compare the two paths.
"""

import random
from dataclasses import replace

from random_models import statements
from random_models.statements import Template
from random_models.writer import FOLDS, Scope, Writer

#: An expression with one of these reads another cell, uses a cell's index, or makes a list.
_NEEDS_SANDBOX = ("$near", "$between", "$x", "np.mean", "np.polyval", "math.dist")
_NAMES = {"expression", "integer", "branch", "branches", "swap", "walrus", "assert", "helper"}
_STATEMENTS = [template for template in statements.ORDINARY if template.name in _NAMES]
_SPREAD = "emit.spread(obs, window_, $values)"
_EMITS = [
    Template("spread", _SPREAD, "window_ = $window", weight=3),
    Template("conditional spread", f"if $B:\n    {_SPREAD}", "window_ = $window", weight=2),
    Template("tabulated window", _SPREAD, "window_ = lambda d: TABLE[int(d) % 5]"),
    Template("separable loop", "$factors\nfor $cell in nearby(obs):\n    $weighted"),
    Template("statistics", "emit.statistics(count=1, value=$F)"),
]


class FastWriter(Writer):
    HAS_ARRAYS = False
    #: Enough for the fold to slide along their row.
    CROWDED_ROWS = 16
    VARIANTS = 1

    def folds(self) -> list[str]:
        # Fields with the same fold share vectors, and each number of them has its own loops.
        alike = [FOLDS[:3], FOLDS[:3], ["Sum(0.001)"], ["Min()", "Max()"], ["Sum()"]]
        return self.random.choice([*alike, *[[*FOLDS, "Sum()", "Sum(1e-7)"]] * 2])

    def declare(self, ordered: bool) -> str:
        declaration = super().declare(ordered=False)
        self.is_stencil, self.stage_count = self.random.random() < 0.5, 0
        self.counts_cells &= self.is_stencil
        self.draws = False
        return declaration

    def trigger(self, doubtful: Template | None) -> str:
        return super().trigger(None)

    def statements(
        self, scope: Scope, count: int, doubtful: Template | None = None
    ) -> tuple[list[str], Scope]:
        if "aggregate" in scope.offers:
            if self.is_stencil:
                reads = (f"state[$near].{name}" for name in self.float_fields() * 3)
                scope = replace(
                    scope, floats=(*scope.floats, *(self.fill(it, scope) for it in reads))
                )
            else:
                own = tuple(n for n in scope.integers if n not in scope.centre)
                scope = replace(scope, integers=own)
        elif "trigger" in scope.offers:
            fields = (f"state.interpolate(obs).{name}" for name in self.state)
            scope = replace(scope, floats=(*scope.floats, *fields))
        return super().statements(scope, count)

    def choose(self, templates: list[Template], scope: Scope) -> Template:
        return super().choose(_EMITS if templates is statements.EMITS else _STATEMENTS, scope)

    def expression_choices(self, kind: str) -> list[str]:
        choices = super().expression_choices(kind)
        return [code for code in choices if not any(part in code for part in _NEEDS_SANDBOX)]


def write_fast(seed: int) -> str:
    """Writes the script for `seed`, with a model that takes the fast path."""
    return FastWriter(random.Random(seed)).script(seed, None)
