"""Models: two plain Python functions, and a declaration of what they read and write."""

from stratus.model.compiled import CompiledModel
from stratus.model.definition import Model
from stratus.model.folds import Max, Min, Ordered, Sum
from stratus.model.nearby import nearby
from stratus.model.solve_root import solve_root
from stratus.model.surfaces import Surface

__all__ = [
    "CompiledModel",
    "Max",
    "Min",
    "Model",
    "Ordered",
    "Sum",
    "Surface",
    "nearby",
    "solve_root",
]
