"""Decodes a function's bytecode into basic blocks and nested loops.

The compiler reads bytecode and not source, because Python keeps no source for a function that came
from `exec`, `python -c` or the prompt, and because a file may have changed since it was imported.
"""

import dis
import functools
from dataclasses import dataclass, field
from types import CodeType
from typing import Any, NamedTuple

#: Instructions that mean the same here as another one.
_SYNONYMS = {
    "LOAD_FAST_CHECK": "LOAD_FAST",
    "LOAD_CLOSURE": "LOAD_FAST",
    "JUMP_FORWARD": "JUMP",
    "JUMP_BACKWARD": "JUMP",
    "JUMP_BACKWARD_NO_INTERRUPT": "JUMP",
    "SET_ADD": "LIST_APPEND",
    "SET_UPDATE": "LIST_EXTEND",
    "DICT_UPDATE": "LIST_EXTEND",
    "EXTENDED_ARG": "NOP",
    "PRECALL": "NOP",
    "RESUME": "NOP",
    "COPY_FREE_VARS": "NOP",
}
_NO_NEXT = {"JUMP", "RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_HAVE_A_RESULT = {"RETURN_VALUE", "RETURN_CONST", "YIELD_VALUE"}


class Instruction(NamedTuple):
    name: str
    argument: int
    #: What the argument stands for: a constant, a name or the offset of a jump's target.
    value: Any
    text: str
    offset: int
    line: int


@dataclass(eq=False)
class BasicBlock:
    offset: int
    instructions: list[Instruction] = field(default_factory=list)
    #: The offset of the block that follows, if control can pass to it.
    next: int | None = None
    successors: list["BasicBlock"] = field(default_factory=list)
    predecessors: list["BasicBlock"] = field(default_factory=list)


@dataclass(eq=False)
class LoopRegion:
    """A natural loop. Its body is in reverse postorder, and excludes its header."""

    header: BasicBlock
    body: list["Node"]

    @property
    def offset(self) -> int:
        return self.header.offset


Node = BasicBlock | LoopRegion


class Program(NamedTuple):
    """A function's nodes in reverse postorder, and the names of its variables by number."""

    nodes: list[Node]
    names: tuple[str, ...]
    #: The first instruction of an exception handler that the user wrote, if there is one.
    handler: Instruction | None
    #: By an instruction's offset, the local variables whose values may be read after it.
    live: dict[int, frozenset[str]]


def decode(code: CodeType) -> Program:
    # Code objects that differ only in their lines may compare equal.
    return _decode(code, id(code))


@functools.lru_cache(maxsize=1024)
def _decode(code: CodeType, _identity: int) -> Program:
    blocks = _basic_blocks(code)
    cells = [name for name in code.co_cellvars if name not in code.co_varnames]
    names = (*code.co_varnames, *cells, *code.co_freevars)
    handlers = (it for block in blocks for it in block.instructions if it.name == "PUSH_EXC_INFO")
    order = _reverse_postorder(blocks[0])
    return Program(_nest(order), names, next(handlers, None), _live_variables(order))


def _live_variables(blocks: list[BasicBlock]) -> dict[int, frozenset[str]]:
    """The variable that an operator assigns, as in `a += b`, counts as live after it."""
    after: dict[int, frozenset[str]] = {}
    at_start: dict[BasicBlock, frozenset[str]] = dict.fromkeys(blocks, frozenset())
    previous = None
    while previous != at_start:
        previous = dict(at_start)
        for block in reversed(blocks):
            live = frozenset[str]().union(*(at_start[it] for it in block.successors))
            stored: tuple[str, ...] = ()
            for step in reversed(block.instructions):
                after[step.offset] = live.union(stored[:1]) if step.name == "BINARY_OP" else live
                stored, read = _stored_and_read(step)
                live = live.union(read).difference(stored)
            at_start[block] = live
    return after


def _stored_and_read(step: Instruction) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """An instruction that does both stores first."""
    if "_FAST" not in step.name and step.name != "MAKE_CELL":
        return (), ()
    names = step.value if isinstance(step.value, tuple) else (step.value,)
    stores = step.name.count("STORE_FAST")
    return names[:stores], names[stores:]


def _basic_blocks(code: CodeType) -> list[BasicBlock]:
    steps = list(dis.get_instructions(code))
    targets = {step.argval for step in steps if step.opcode in dis.hasjrel}
    blocks: dict[int, BasicBlock] = {}
    jumps: dict[BasicBlock, int] = {}
    block, ended, line = None, True, code.co_firstlineno
    for step in steps:
        if block is None or ended or step.offset in targets or _splits_before(step, block):
            block = blocks[step.offset] = _follow(block, step.offset)
        name = step.opname.replace("_FORWARD_IF", "_IF").replace("_BACKWARD_IF", "_IF")
        name = _SYNONYMS.get(name, name)
        line = (step.positions and step.positions.lineno) or line
        if name != "NOP":
            decoded = Instruction(name, step.arg or 0, step.argval, step.argrepr, step.offset, line)
            block.instructions.append(decoded)
        if step.opcode in dis.hasjrel:
            jumps[block] = step.argval
        ended = name in _NO_NEXT or block in jumps
    for block in blocks.values():
        following = [offset for offset in (block.next, jumps.get(block)) if offset is not None]
        block.successors = [blocks[offset] for offset in following]
    return list(blocks.values())


def _splits_before(step: dis.Instruction, block: BasicBlock) -> bool:
    """Whether `step` starts a new block, so that a `for` loop's header is a block by itself."""
    return step.opname == "FOR_ITER" and bool(block.instructions)


def _follow(previous: BasicBlock | None, offset: int) -> BasicBlock:
    if previous and not (previous.instructions and previous.instructions[-1].name in _NO_NEXT):
        previous.next = offset
    return BasicBlock(offset)


def _reverse_postorder(entry: BasicBlock) -> list[BasicBlock]:
    """The reachable blocks, as nearly in the order of the source as that allows."""
    order, seen, stack = [], {entry}, [entry]
    while stack:
        unseen = [block for block in stack[-1].successors if block not in seen]
        if unseen:
            stack.append(max(unseen, key=lambda block: block.offset))
            seen.add(stack[-1])
        else:
            order.append(stack.pop())
    for block in order:
        for successor in block.successors:
            successor.predecessors.append(block)
    return order[::-1]


def _nest(blocks: list[BasicBlock]) -> list[Node]:
    """Groups blocks, which are in reverse postorder, into loops."""
    nodes: list[Node] = []
    position = {block: number for number, block in enumerate(blocks)}
    taken: set[BasicBlock] = set()
    for number, block in enumerate(blocks):
        if block in taken:
            continue
        latches = [it for it in block.predecessors if position.get(it, -1) >= number]
        if not latches and not starts_for_loop(block):
            nodes.append(block)
            continue
        members = _reachable(latches, "predecessors", stop=block) | {block}
        # A path that can only raise is no way out of the loop, so it counts as part of the body.
        for later in blocks[number + 1 :]:
            sources = {it for it in later.predecessors if position.get(it, -1) < position[later]}
            in_body = sources <= members and (block not in sources or later.offset == block.next)
            if later not in members and in_body and _always_raises(later):
                members.add(later)
        taken |= members
        nodes.append(LoopRegion(block, _nest([it for it in blocks[number + 1 :] if it in members])))
    return nodes


def starts_for_loop(block: BasicBlock) -> bool:
    return [it.name for it in block.instructions[-1:]] == ["FOR_ITER"]


def _reachable(starts: list[BasicBlock], edges: str, stop: Any = None) -> set[BasicBlock]:
    found, waiting = set(), list(starts)
    while waiting:
        if (block := waiting.pop()) not in found and block is not stop:
            found.add(block)
            waiting += getattr(block, edges)
    return found


def _always_raises(block: BasicBlock) -> bool:
    """Whether every path from a block ends in `raise`, without a loop."""
    later = _reachable([block], "successors")
    has_loop = any(to.offset <= it.offset for it in later for to in it.successors)
    names = {instruction.name for it in later for instruction in it.instructions}
    return not has_loop and not names & _HAVE_A_RESULT
