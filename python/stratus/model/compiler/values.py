"""LLVM values with Python's operators, so that generated code reads like what it does."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba.core import cgutils

I8, I32, I64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)
F32, F64, VOID = ir.FloatType(), ir.DoubleType(), ir.VoidType()


def _arithmetic(on_integers: str, on_floats: str = "") -> Callable[["Value", Any], "Value"]:
    def apply(self: "Value", other: Any) -> "Value":
        operation = getattr(self.builder, on_integers if self.is_integer else on_floats)
        return self.wrap(operation(self.raw, self.like(other)))

    return apply


def _comparison(symbol: str) -> Callable[["Value", Any], "Value"]:
    def apply(self: "Value", other: Any) -> "Value":
        compare = self.builder.icmp_signed if self.is_integer else self.builder.fcmp_ordered
        return self.wrap(compare(symbol, self.raw, self.like(other)))

    return apply


class Value:
    """An integer, a float or a vector of floats. An address is a 64-bit integer."""

    def __init__(self, builder: ir.IRBuilder, raw: Any) -> None:
        self.builder = builder
        self.raw = I64(int(raw)) if isinstance(raw, int) else raw

    __add__ = _arithmetic("add", "fadd")
    __sub__ = _arithmetic("sub", "fsub")
    __mul__ = _arithmetic("mul", "fmul")
    __and__ = _arithmetic("and_")
    __or__ = _arithmetic("or_")
    __lshift__ = _arithmetic("shl")
    __floordiv__ = _arithmetic("sdiv")
    __lt__ = _comparison("<")
    __le__ = _comparison("<=")
    __gt__ = _comparison(">")
    __ge__ = _comparison(">=")

    def __invert__(self) -> "Value":
        return self.wrap(self.builder.not_(self.raw))

    @property
    def is_integer(self) -> bool:
        return isinstance(self.raw.type, ir.IntType)

    @property
    def width(self) -> int:
        return getattr(self.raw.type, "count", 1)

    @staticmethod
    def vector(lanes: list["Value"]) -> "Value":
        """Several numbers as a vector. One stays as it is."""
        if len(lanes) == 1:
            return lanes[0]
        builder, raw = lanes[0].builder, ir.VectorType(lanes[0].raw.type, len(lanes))(None)
        for number, lane in enumerate(lanes):
            raw = builder.insert_element(raw, lane.raw, I32(number))
        return Value(builder, raw)

    def lanes(self) -> list["Value"]:
        if self.width == 1:
            return [self]
        return [
            self.wrap(self.builder.extract_element(self.raw, I32(n))) for n in range(self.width)
        ]

    def shuffle(self, other: "Value", lanes: list[int]) -> "Value":
        """Some lanes of this vector followed by `other`."""
        mask = ir.VectorType(I32, len(lanes))(lanes)
        return self.wrap(self.builder.shuffle_vector(self.raw, other.raw, mask))

    def wrap(self, raw: Any) -> "Value":
        return Value(self.builder, raw)

    def like(self, other: Any) -> Any:
        """`other` as an LLVM value, of this value's type if it is a Python number."""
        return other.raw if isinstance(other, Value) else self.raw.type(other + 0)

    def where(self, condition: "Value", otherwise: Any) -> "Value":
        return self.wrap(self.builder.select(condition.raw, self.raw, self.like(otherwise)))

    def at_least(self, bound: Any) -> "Value":
        return self.where(self >= bound, bound)

    def at_most(self, bound: Any) -> "Value":
        return self.where(self <= bound, bound)

    def within(self, reach: int) -> "Value":
        """Whether it lies from `-reach` to `reach`. A NaN does not."""
        return (self >= -reach) & (self <= reach)

    def abs(self) -> "Value":
        return self._intrinsic("llvm.fabs")

    def floor(self) -> "Value":
        return self._intrinsic("llvm.floor")

    def power(self, exponent: "Value") -> "Value":
        return self._intrinsic("llvm.pow", exponent)

    def _intrinsic(self, name: str, *others: "Value") -> "Value":
        function = self.builder.module.declare_intrinsic(name, [F64])
        return self.wrap(self.builder.call(function, [it.raw for it in (self, *others)]))

    def to(self, kind: ir.Type) -> "Value":
        """Converted to another type of number."""
        builder, source = self.builder, self.raw.type
        if isinstance(kind, ir.IntType):
            if self.is_integer:
                convert = builder.sext if kind.width > source.width else builder.trunc
            else:
                convert = builder.fptosi
        elif self.is_integer:
            convert = builder.sitofp
        else:
            convert = builder.fptrunc if getattr(kind, "element", kind) == F32 else builder.fpext
        return self.wrap(convert(self.raw, kind))

    def _pointer(self, kind: ir.Type, offset: int) -> Any:
        start = self.builder.inttoptr(self.to(I32).raw, I8.as_pointer())
        # Only an offset that is known not to wrap becomes part of a load or a store.
        place = self.builder.gep(start, [I32(offset)], inbounds=True)
        return self.builder.bitcast(place, kind.as_pointer())

    def load(self, kind: ir.Type, offset: int = 0) -> "Value":
        """What is at this address. It does not change while the module runs."""
        loaded = self.builder.load(self._pointer(kind, offset), align=4)
        loaded.set_metadata("invariant.load", self.builder.module.add_metadata([]))
        return self.wrap(loaded)

    def store(self, value: "Value", offset: int = 0) -> None:
        self.builder.store(value.raw, self._pointer(value.raw.type, offset), align=4)


def call(builder: ir.IRBuilder, name: str, *arguments: Value, result: ir.Type = VOID) -> Value:
    """Calls a function of the host or of the runtime."""
    kind = ir.FunctionType(result, [argument.raw.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, kind, name)
    return Value(builder, builder.call(function, [argument.raw for argument in arguments]))
