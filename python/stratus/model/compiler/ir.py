"""The compiler's intermediate representation: typed SSA, in which each instruction is LLVM's.

Values have Python's operators, so that code which generates instructions reads like what it
computes. An operand may be a Python number, which becomes a constant of the other operand's type.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

BOOL, I32, I64, F32, F64, POINTER, VOID = "i1", "i32", "i64", "float", "double", "ptr", "void"

_INTEGER_PREDICATES = {"<": "slt", "<=": "sle", ">": "sgt", ">=": "sge", "==": "eq", "!=": "ne"}
_FLOAT_PREDICATES = {"<": "olt", "<=": "ole", ">": "ogt", ">=": "oge", "==": "oeq", "!=": "une"}


def vector_of(element: str, width: int) -> str:
    return f"<{width} x {element}>"


def escape(type: str) -> str:
    """A structure's type, as it must be written in a template."""
    return type.replace("{", "{{").replace("}", "}}")


def _operator(on_integers: str, on_floats: str = "", swapped: bool = False) -> Callable[..., Any]:
    def apply(self: "Value", other: Any) -> "Value":
        op = on_integers if self.is_integer else on_floats
        return self.like(other).apply(op, self) if swapped else self.apply(op, other)

    return apply


def _comparison(symbol: str) -> Callable[..., Any]:
    return lambda self, other: self.compare(symbol, other)


class Value:
    """A constant, or an instruction and its result.

    `template` is the instruction's text, with a field for each operand. `op` names the instruction
    for the analyses, and `detail` holds whatever else they need to know about it.
    """

    __slots__ = ("builder", "detail", "name", "op", "operands", "template", "type")

    def __init__(
        self, builder: "Builder", op: str, type: str, template: str = "", detail: Any = None
    ) -> None:
        self.builder, self.op, self.type = builder, op, type
        self.template, self.detail = template, detail
        self.operands: list[Value] = []
        self.name: str | None = None

    __add__, __radd__ = _operator("add", "fadd"), _operator("add", "fadd", swapped=True)
    __sub__, __rsub__ = _operator("sub", "fsub"), _operator("sub", "fsub", swapped=True)
    __mul__, __rmul__ = _operator("mul", "fmul"), _operator("mul", "fmul", swapped=True)
    __truediv__ = _operator("", "fdiv")
    __and__ = __rand__ = _operator("and")
    __or__ = __ror__ = _operator("or")
    __xor__ = _operator("xor")
    __lshift__, __rshift__ = _operator("shl"), _operator("ashr")
    __lt__, __le__ = _comparison("<"), _comparison("<=")
    __gt__, __ge__ = _comparison(">"), _comparison(">=")

    def __invert__(self) -> "Value":
        return self ^ -1

    def __neg__(self) -> "Value":
        if self.is_integer:
            return 0 - self
        return self.builder.add("fneg", self.type, f"fneg {self.type} {{}}", self)

    def __bool__(self) -> bool:
        raise TypeError("a value is known only at run time")

    @property
    def is_integer(self) -> bool:
        return self.type[0] == "i"

    @property
    def width(self) -> int:
        return int(self.type[1]) if self.type[0] == "<" else 1

    def like(self, other: Any) -> "Value":
        """`other` as a value. A Python number takes this value's type."""
        return self.builder.value(other, self.type)

    def apply(self, op: str, other: Any) -> "Value":
        """The result of one of LLVM's binary operators."""
        other = self.like(other)
        identity = {"add": 0, "mul": 1, "fmul": 1}.get(op)
        for a, b in ((self, other), (other, self)) if identity is not None else ():
            if b.op == "constant" and b.detail == identity:
                return a
        return self.builder.add(op, self.type, f"{op} {self.type} {{}}, {{}}", self, other)

    def compare(self, symbol: str, other: Any) -> "Value":
        floats = self.type == F64
        op = (
            f"fcmp {_FLOAT_PREDICATES[symbol]}" if floats else f"icmp {_INTEGER_PREDICATES[symbol]}"
        )
        template = f"{op} {self.type} {{}}, {{}}"
        return self.builder.add("compare", BOOL, template, self, self.like(other))

    def equals(self, other: Any) -> "Value":
        return self.compare("==", other)

    def where(self, condition: "Value", otherwise: Any) -> "Value":
        template = f"select i1 {{}}, {self.type} {{}}, {self.type} {{}}"
        operands = condition, self, self.like(otherwise)
        return self.builder.add("select", self.type, template, *operands)

    def at_least(self, bound: Any) -> "Value":
        return self.where(self >= bound, bound)

    def at_most(self, bound: Any) -> "Value":
        return self.where(self <= bound, bound)

    def within(self, reach: "int | Value") -> "Value":
        """Whether the value lies from `-reach` to `reach`. A NaN does not."""
        return (self >= -reach) & (self <= reach)

    def intrinsic(self, name: str, *others: Any) -> "Value":
        """One of LLVM's functions on floats."""
        return self.builder.call(f"llvm.{name}.f64", self, *map(self.like, others), result=F64)

    def inexact(self, name: str, *others: Any) -> "Value":
        """Like `intrinsic`, but LLVM may not evaluate it, which it would do with the C library."""
        result = self.intrinsic(name, *others)
        result.template += " nobuiltin"
        return result

    def abs(self) -> "Value":
        return self.intrinsic("fabs") if self.type == F64 else self.where(self >= 0, -self)

    def floor(self) -> "Value":
        return self.intrinsic("floor")

    def cast(self, op: str, type: str) -> "Value":
        return self.builder.add(op, type, f"{op} {self.type} {{}} to {type}", self)

    def to(self, type: str) -> "Value":
        """The value as another type of number. Integers are signed, except for booleans."""
        if type == self.type:
            return self
        signed = self.type != BOOL
        if not self.is_integer:
            return self.cast(
                "fptosi" if type[0] == "i" else "fptrunc" if F32 in type else "fpext", type
            )
        if type[0] != "i":
            return self.cast("sitofp" if signed else "uitofp", type)
        wider = int(type[1:]) > int(self.type[1:])
        return self.cast(("sext" if signed else "zext") if wider else "trunc", type)

    @staticmethod
    def vector(lanes: list["Value"]) -> "Value":
        """Several numbers as a vector. A single number is returned as it is."""
        if len(lanes) == 1:
            return lanes[0]
        builder, element = lanes[0].builder, lanes[0].type
        vector = builder.zero(vector_of(element, len(lanes)))
        for number, lane in enumerate(lanes):
            template = f"insertelement {vector.type} {{}}, {element} {{}}, i32 {number}"
            vector = builder.add("insert", vector.type, template, vector, lane)
        return vector

    def lanes(self) -> list["Value"]:
        if self.width == 1:
            return [self]
        element, template = self.type[5:-1], f"extractelement {self.type} {{}}, i32 "
        return [
            self.builder.add("lane", element, f"{template}{n}", self) for n in range(self.width)
        ]

    def shuffle(self, other: "Value", lanes: list[int]) -> "Value":
        """Some lanes of this vector followed by `other`."""
        mask = f"{vector_of(I32, len(lanes))} <{', '.join(f'i32 {lane}' for lane in lanes)}>"
        template = f"shufflevector {self.type} {{}}, {self.type} {{}}, {mask}"
        result = vector_of(self.type[5:-1], len(lanes))
        return self.builder.add("shuffle", result, template, self, other)

    def offset(self, count: Any) -> "Value":
        """The pointer that lies `count` bytes after this pointer, or after this 64-bit address."""
        pointer = self if self.type == POINTER else self.to(I32).cast("inttoptr", POINTER)
        if not isinstance(count, Value) and count == 0:
            return pointer
        # Only an offset that is known not to wrap becomes part of a load or a store.
        template = "getelementptr inbounds i8, ptr {}, i64 {}"
        return self.builder.add(
            "offset", POINTER, template, pointer, self.builder.value(count, I64)
        )

    def load(self, type: str, offset: Any = 0) -> "Value":
        """What is at this pointer. An integer is the address of the host's input, which is fixed
        while the module runs."""
        fixed = "" if self.type == POINTER else ", !invariant.load !0"
        template = f"load {type}, ptr {{}}, align 1{fixed}"
        return self.builder.add("load", type, template, self.offset(offset))

    def store(self, value: "Value", offset: Any = 0) -> None:
        template = f"store {value.type} {{1}}, ptr {{0}}, align 1"
        self.builder.add("store", VOID, template, self.offset(offset), value)


@dataclass(eq=False, slots=True)
class Block:
    """Straight-line code. It ends with a jump to its targets, or else with `ending`."""

    phis: list[Value] = field(default_factory=list)
    instructions: list[Value] = field(default_factory=list)
    predecessors: list["Block"] = field(default_factory=list)
    #: With a condition there are two targets, and the first is taken if it is true.
    condition: Value | None = None
    targets: list["Block"] = field(default_factory=list)
    ending: Value | None = None
    #: A hint on the jump for LLVM: "unlikely", or "unroll" for a loop's back edge.
    hint: str = ""
    #: Set once the attempt that made this block has been rolled back.
    discarded: bool = False

    def jump(self, target: "Block") -> None:
        self.targets = [target]
        target.predecessors.append(self)


@dataclass(eq=False)
class Function:
    """Its blocks are in topological order, apart from the back edges of loops."""

    name: str
    parameters: list[Value]
    result: str
    attributes: str = ""
    blocks: list[Block] = field(default_factory=lambda: [Block()])
    #: Its variables on the stack.
    slots: list[Value] = field(default_factory=list)


def instructions(blocks: Sequence[Block]) -> Iterator[Value]:
    for block in blocks:
        yield from block.phis
        yield from block.instructions
        if block.ending is not None:
            yield block.ending


class Builder:
    """Adds instructions at the end of the current block."""

    function: Function
    block: Block

    def __init__(self) -> None:
        self.functions: list[Function] = []
        #: The declarations of the host's functions that are called, by name.
        self.imports: dict[str, str] = {}
        #: About how many instructions there are so far. It limits unrolling.
        self.size = 0

    @contextmanager
    def define(
        self, name: str, parameters: list[str], result: str, attributes: str = ""
    ) -> Iterator[Function]:
        """Adds a function, and directs instructions to it for a while."""
        outer = getattr(self, "function", None), getattr(self, "block", None)
        values = [Value(self, "parameter", type) for type in parameters]
        self.function = function = Function(name, values, result, attributes)
        self.block = function.blocks[0]
        try:
            yield function
            self.functions.append(function)
        finally:
            self.function, self.block = outer  # type: ignore[assignment]

    @contextmanager
    def at(self, block: Block) -> Iterator[None]:
        """Adds instructions to an earlier block, before its jump."""
        current, self.block = self.block, block
        try:
            yield
        finally:
            self.block = current

    def value(self, number: Any, type: str) -> Value:
        """A constant of some type. A value is returned as it is."""
        if isinstance(number, Value):
            return number
        constant = Value(self, "constant", type, detail=number)
        if type == F64:
            constant.name = "0x" + struct.pack(">d", number).hex()
        elif type == POINTER:
            constant.name = "null"
        else:
            constant.name = str(int(number) & 1 if type == BOOL else int(number))
        return constant

    def zero(self, type: str) -> Value:
        constant = Value(self, "constant", type)
        constant.name = "zeroinitializer"
        return constant

    def add(self, op: str, type: str, template: str, *operands: Value, detail: Any = None) -> Value:
        value = Value(self, op, type, template, detail)
        value.operands = list(operands)
        self.block.instructions.append(value)
        self.size += 1
        return value

    def call(self, name: str, *arguments: Value, result: str = VOID, op: str = "call") -> Value:
        """The default `op` tells the analyses that the function has no effect."""
        fields = ", ".join(f"{argument.type} {{}}" for argument in arguments)
        return self.add(op, result, f"call {escape(result)} @{name}({fields})", *arguments)

    def call_math(self, name: str, *arguments: Value) -> Value:
        """Calls the host's library. LLVM may move the call, but may not evaluate or replace it."""
        types = ", ".join(argument.type for argument in arguments)
        attributes = "nobuiltin nounwind willreturn memory(none)"
        self.imports[name] = f"declare double @{name}({types}) {attributes}"
        return self.call(name, *arguments, result=F64)

    def select(self, condition: Any, chosen: Any, otherwise: Any, type: str = I64) -> Any:
        """`chosen if condition else otherwise`, where each may be a Python number."""
        if not isinstance(condition, Value):
            return chosen if condition else otherwise
        return self.value(chosen, type).where(condition, otherwise)

    def compare(self, symbol: str, a: Any, b: Any) -> Any:
        """Tests two integers with `==` or `!=`, where each may be a Python number."""
        if isinstance(a, Value) or isinstance(b, Value):
            return self.value(a, I64).compare(symbol, b) if a is not b else symbol == "=="
        return (a == b) == (symbol == "==")

    def slot(self, size: int) -> Value:
        """A pointer to `size` bytes on the stack."""
        self.function.slots.append(Value(self, "slot", POINTER, detail=size))
        return self.function.slots[-1]

    def allocate(self, size: Any) -> Value:
        """A pointer to zeroed bytes, which last until the next observation or cell begins."""
        return self.call("allocate", self.value(size, I64), result=POINTER, op="allocate")

    def copy(self, target: Value, source: Value, size: Any) -> None:
        template = "call void @llvm.memmove.p0.p0.i32(ptr {}, ptr {}, i32 {}, i1 false)"
        self.add("store", VOID, template, target, source, self.value(size, I64).to(I32))

    def clear(self, target: Value, size: int) -> None:
        template = f"call void @llvm.memset.p0.i32(ptr {{}}, i8 0, i32 {size}, i1 false)"
        self.add("store", VOID, template, target)

    def table(self, content: bytes) -> Value:
        """A pointer to constant bytes. They are in the module only if the pointer is used."""
        return Value(self, "table", POINTER, detail=content)

    def check(self, condition: Value, failure: Sequence[Value]) -> None:
        """Calls the host's `fail` with these arguments, unless the condition is true."""
        self.add("check", VOID, "", condition, *failure)

    def phi(self, block: Block, type: str) -> Value:
        block.phis.append(Value(self, "phi", type, detail=[]))
        return block.phis[-1]

    def feed(self, phi: Value, source: Block, value: Any) -> None:
        """Gives a phi its value for one predecessor."""
        phi.operands.append(self.value(value, phi.type))
        phi.detail.append(source)

    def end(self, template: str, *operands: Value) -> None:
        """Ends the current block with `ret` or `unreachable`."""
        self.add("end", VOID, template, *operands)
        self.block.ending = self.block.instructions.pop()

    def start_block(self, *predecessors: Block) -> Block:
        """Continues in a new block, to which each predecessor jumps."""
        self.block = Block()
        self.function.blocks.append(self.block)
        for predecessor in predecessors:
            predecessor.jump(self.block)
        return self.block

    def fork(self, condition: Value) -> list[Block]:
        """Ends the current block with a branch. Returns the blocks for true and for false, and
        continues in the first."""
        source = self.block
        source.condition, source.targets = condition, [self.start_block(), self.start_block()][::-1]
        for target in source.targets:
            target.predecessors.append(source)
        return source.targets

    @contextmanager
    def if_then(self, condition: Value, hint: str = "") -> Iterator[None]:
        """For code that changes only memory."""
        self.block.hint = hint
        _, skipped = self.fork(condition)
        yield
        self.start_block(self.block, skipped)
