"""Writes the intermediate representation as LLVM's assembly text.

Everything is numbered in order of appearance, so the text has none of the user's names or lines.
"""

from collections.abc import Sequence

from stratus.model.compiler.abi import MAX_FRAME_BYTES, MAX_MODULE_BYTES
from stratus.model.compiler.errors import TOO_LARGE, UserCodeError
from stratus.model.compiler.ir import VOID, Block, Builder, Function, Value, instructions
from stratus.model.compiler.parameters import MARK
from stratus.model.site import Site

#: A larger array always goes in the arena.
MAX_STACK_ARRAY_BYTES = 512

_METADATA = [
    "!0 = !{}",
    '!1 = !{!"branch_weights", i32 1, i32 2000}',
    '!2 = !{!"llvm.loop.unroll.full"}',
]


def allocation_of(pointer: Value) -> Value:
    """The instruction from which a pointer was derived by adding offsets."""
    while pointer.op == "offset":
        pointer = pointer.operands[0]
    return pointer


def stack_allocations(blocks: Sequence[Block]) -> set[Value]:
    """Escape analysis: the small allocations whose pointers are only read and written through.

    Such a pointer never passes through a phi or through memory, so only the latest result of its
    instruction can be in use. One place on the stack then serves every execution, and LLVM can keep
    the contents in registers.
    """
    small, escaped = set(), set()
    for value in instructions(blocks):
        if value.op == "allocate":
            size = value.operands[0]
            if size.op == "constant" and 0 <= size.detail <= MAX_STACK_ARRAY_BYTES:
                small.add(value)
        for operand in value.operands[value.op in ("load", "store", "offset") :]:
            if operand.op in ("allocate", "offset"):
                escaped.add(allocation_of(operand))
    return small - escaped


class Writer:
    """The text of one module, and the sites that it refers to by number."""

    def __init__(self, builder: Builder) -> None:
        self.sites: list[Site] = []
        self._tables: dict[bytes, str] = {}
        self._metadata, self._count = list(_METADATA), 0
        self._lines = sorted(builder.imports.values())
        for function in builder.functions:
            self._function(function)
        if sum(map(len, self._tables)) > MAX_MODULE_BYTES:
            raise UserCodeError(TOO_LARGE)
        for content, name in self._tables.items():
            escaped = "\\" + content.hex("\\") if content else ""
            # LLVM must not fold a load from the placeholder for the parameters.
            attribute = "externally_initialized" if content.startswith(MARK) else ""
            kind = f"private unnamed_addr {attribute} constant [{len(content)} x i8]"
            self._lines.append(f'{name} = {kind} c"{escaped}", align 8')
        self.text = "\n".join(self._lines + self._metadata)

    def _name(self, value: Value) -> str:
        if value.name is None:
            if value.op == "site":
                value.name = str(len(self.sites))
                self.sites.append(value.detail)
            elif value.op == "table":
                value.name = self._tables.setdefault(value.detail, f"@table{len(self._tables)}")
            else:
                self._count += 1
                value.name = f"%v{self._count}"
        return value.name

    def _function(self, function: Function) -> None:
        exported = "wasm-export-name" in function.attributes
        # A recursive function keeps its frame small.
        self._on_stack = stack_allocations(function.blocks) if exported else set()
        self._labels = {block: f"b{number}" for number, block in enumerate(function.blocks)}
        parameters = ", ".join(f"{it.type} {self._name(it)}" for it in function.parameters)
        head = f"{function.result} @{function.name}({parameters}) {function.attributes}"
        self._lines += [f"define {'' if exported else 'internal '}{head} nounwind {{", "entry:"]
        sizes = {slot: slot.detail for slot in function.slots}
        for value in filter(self._on_stack.__contains__, instructions(function.blocks)):
            sizes[value] = value.operands[0].detail
        if sum(sizes.values()) > MAX_FRAME_BYTES:
            raise UserCodeError("its variables take too much space. Use loops, and fewer arrays.")
        for value, size in sizes.items():
            self._lines.append(f"{self._name(value)} = alloca [{size} x i8], align 8")
        self._lines.append("br label %b0")
        for block in function.blocks:
            self._block(block)
        self._lines.append("}")

    def _last_label(self, block: Block) -> str:
        """Each check splits a block in the text."""
        checks = sum(value.op == "check" for value in block.instructions)
        return f"{self._labels[block]}.{checks}"

    def _block(self, block: Block) -> None:
        label, lines, checks = self._labels[block], self._lines, 0
        lines.append(f"{label}:")
        for phi in block.phis:
            pairs = zip(phi.operands, phi.detail, strict=True)
            incoming = ", ".join(f"[{self._name(v)}, %{self._last_label(b)}]" for v, b in pairs)
            lines.append(f"{self._name(phi)} = phi {phi.type} {incoming}")
        lines.append(f"br label %{label}.0\n{label}.0:")
        for value in block.instructions:
            if value.op == "check":
                checks += 1
                self._check(value, f"{label}.{checks}")
            elif value in self._on_stack:
                target = f"ptr {value.name}, i8 0, i32 {value.operands[0].detail}"
                lines.append(f"call void @llvm.memset.p0.i32({target}, i1 false)")
            else:
                lines.append(self._instruction(value))
        lines.append(self._jump(block) if block.ending is None else self._instruction(block.ending))

    def _instruction(self, value: Value) -> str:
        text = value.template.format(*map(self._name, value.operands))
        return text if value.type == VOID else f"{self._name(value)} = {text}"

    def _check(self, check: Value, after: str) -> None:
        condition, *failure = check.operands
        arguments = ", ".join(f"{it.type} {self._name(it)}" for it in failure)
        self._lines += [
            f"br i1 {self._name(condition)}, label %{after}, label %{after}.fail",
            f"{after}.fail:\ncall void @fail({arguments})\nunreachable\n{after}:",
        ]

    def _jump(self, block: Block) -> str:
        assert block.targets, "every path ends"
        targets = ", ".join(f"label %{self._labels[target]}" for target in block.targets)
        if block.condition is not None:
            weights = ", !prof !1" * (block.hint == "unlikely")
            return f"br i1 {self._name(block.condition)}, {targets}{weights}"
        if block.hint == "unroll":
            node = f"!{len(self._metadata)}"
            self._metadata.append(f"{node} = distinct !{{{node}, !2}}")
            return f"br {targets}, !llvm.loop {node}"
        return f"br {targets}"
