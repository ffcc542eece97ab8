"""A batch's diagnostics as an Arrow table, with a row for each row of the batch."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.model import vectors
from stratus.model.resolved import ROW_BITS, record_dtype


def diagnosis_dtype(declared: Mapping[str, str]) -> np.dtype:
    """The record in which a kernel gives one observation's diagnostics."""
    fields = vectors.flattened(declared)
    return np.dtype(
        [("origin", "<u8"), ("values", record_dtype(fields)), ("given", "?", (len(fields),))]
    )


def packed(declared: Mapping[str, str], given: Mapping[int, Mapping[str, Any]]) -> np.ndarray:
    """The diagnostics that plain Python gave, by origin, as a kernel's records."""
    records = np.zeros(len(given), diagnosis_dtype(declared))
    for record, (origin, values) in zip(records, given.items(), strict=True):
        names = record["values"].dtype.names
        record["origin"], record["given"] = origin, [name in values for name in names]
        record["values"] = tuple(values.get(name, 0) for name in names)
    return records


def of_batch(
    declared: Mapping[str, str], records: np.ndarray, sequence: int, rows: int
) -> pa.Table:
    """The table of one batch, from the records of any batches. What was not given is null."""
    records = records[records["origin"] >> ROW_BITS == sequence]
    ordered = np.zeros(rows, records.dtype)
    ordered[records["origin"] % (1 << ROW_BITS)] = records
    columns = {
        name: pa.array(ordered["values"][name], mask=~ordered["given"][:, number])
        for number, name in enumerate(vectors.flattened(declared))
    }
    return with_vectors(declared, pa.table(columns))


def with_vectors(declared: Mapping[str, str], table: pa.Table) -> pa.Table:
    """Joins the columns of each vector's members into one column of lists."""
    columns = {}
    for name, dtype in declared.items():
        members = [table[member].combine_chunks() for member in vectors.member_names(name, dtype)]
        columns[name] = members[0]
        if vectors.size_of(dtype):
            values = np.stack([member.fill_null(0) for member in members], axis=1).reshape(-1)
            is_null = members[0].is_null()
            columns[name] = pa.FixedSizeListArray.from_arrays(values, len(members), mask=is_null)
    return pa.table(columns)
