"""Converts between named arrays and the kernel's layouts: rows, and (y, x, z, field) arrays."""

from collections.abc import Mapping

import numpy as np

from stratus.synthetic import COLUMNS, FIELDS


def to_rows(observations: Mapping[str, np.ndarray]) -> np.ndarray:
    return np.column_stack([observations[name] for name in COLUMNS])


def to_columns(fields: Mapping[str, np.ndarray]) -> np.ndarray:
    stacked = np.stack([fields[name] for name in FIELDS], axis=-1)
    return np.ascontiguousarray(stacked.transpose(1, 2, 0, 3))


def to_fields(columns: np.ndarray) -> dict[str, np.ndarray]:
    return dict(zip(FIELDS, columns.transpose(3, 2, 0, 1), strict=True))
