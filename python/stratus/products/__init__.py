"""Maps, probabilities and scores that the nodes compute from a commit. See docs/products.md.

A product is an expression that starts from `stratus.field`. `Simulation.derive` computes it where
the state lies, and `derive` computes the same bits in one process.
"""

from stratus.products.expression import Expression, coordinate, field, where
from stratus.products.local import derive
from stratus.products.stock import composite, echo_top, fractions_skill_score, probability, vil

__all__ = [
    "Expression",
    "composite",
    "coordinate",
    "derive",
    "echo_top",
    "field",
    "fractions_skill_score",
    "probability",
    "vil",
    "where",
]
