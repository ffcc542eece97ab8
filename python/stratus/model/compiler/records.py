"""Loading and storing packed records, several floats at a time."""

from dataclasses import dataclass

import numpy as np

from stratus.model.compiler.ir import F32, F64, I32, I64, POINTER, Value, vector_of
from stratus.model.compiler.values import Array, Mark
from stratus.model.vectors import numpy_type, size_of

STORED = {"f4": F32, "f8": F64, "i4": I32, "i8": I64}
#: How many fields of each type can share an instruction.
WIDTHS = {"f4": (4, 2, 1), "f8": (2, 1), "i4": (1,), "i8": (1,)}


def wide(dtype: str) -> str:
    """The type in which a field's arithmetic is done. A vector is held by its address."""
    if size_of(dtype):
        return POINTER
    return F64 if dtype.startswith("f") else I64


def vector_at(address: Value, dtype: str | np.dtype, writable: bool = False) -> Array:
    """The vector of type `dtype` that is stored at an address."""
    whole = numpy_type(dtype) if isinstance(dtype, str) else dtype
    item, shape = whole.base, whole.shape
    return Array(item, 1, writable, False, Mark.NONE, address.offset(0), shape, (item.itemsize,))


def widened(dtype: str) -> np.dtype:
    """The type that a vector has in a model's functions."""
    stored = numpy_type(dtype)
    return np.dtype((stored.base.kind + "8", stored.shape))


@dataclass(frozen=True)
class FloatGroup:
    """Consecutive float fields that are loaded and stored together, or any single field."""

    names: list[str]
    dtype: str
    offset: int

    @property
    def size(self) -> int | None:
        """The number of members, if this is a vector. It is then used through `vector_at`."""
        return size_of(self.dtype)

    def load(self, record: Value) -> list[Value]:
        """The fields, widened, as vectors of two. A single field is a plain number."""
        width = len(self.names)
        if width == 1:
            return [record.load(STORED[self.dtype], self.offset).to(wide(self.dtype))]
        stored = record.load(vector_of(STORED[self.dtype], width), self.offset)
        pairs = [stored.shuffle(stored, [lane, lane + 1]) for lane in range(0, width, 2)]
        return [pair.to(vector_of(F64, 2)) for pair in pairs]

    def store(self, record: Value, values: list[Value]) -> None:
        """Rounds widened values to the fields' type."""
        if self.dtype == "f4" and len(values) == 4:
            low, high = (_narrow(Value.vector(pair)) for pair in (values[:2], values[2:]))
            record.store(low.shuffle(high, [0, 1, 4, 5]), self.offset)
            return
        for number, value in enumerate(values):
            record.store(value.to(STORED[self.dtype]), self.offset + number * int(self.dtype[1]))


def _narrow(pair: Value) -> Value:
    """Two float32 and two zeros. `late.ll` says why this is a call."""
    return pair.builder.call("narrow_pair", pair, result=vector_of(F32, 4))


def groups(fields: dict[str, str]) -> list[FloatGroup]:
    """A record's fields, in order."""
    names, found, offset = list(fields), [], 0
    while names:
        dtype = fields[names[0]]
        width = next(
            n
            for n in WIDTHS.get(dtype, (1,))
            if [fields[name] for name in names[:n]] == [dtype] * n
        )
        found.append(FloatGroup(names[:width], dtype, offset))
        names, offset = names[width:], offset + width * numpy_type(dtype).itemsize
    return found
