"""Makes the read of an unassigned variable fail, as in Python. Numba would give it a zero.

A variable that only some paths assign gets a flag, which is tested where the variable is read.
LLVM removes the tests that it can prove.
"""

from typing import Any

from numba import types
from numba.core import analysis, ir, ir_utils
from numba.extending import intrinsic

from stratus.model.compiler.views import Mistake


@intrinsic
def require_assigned(_context: Any, flag: Any) -> Any:
    """Has no code of its own: `guards` adds the test."""
    return types.none(types.boolean), lambda context, *_: context.get_dummy_value()


def guard_unbound_reads(func_ir: Any) -> None:
    """Adds the flags and their tests to untyped IR."""
    blocks, on_entry = func_ir.blocks, _doubtful_on_entry(func_ir.blocks)
    reads: dict[int, list[str]] = {}
    for label, block in blocks.items():
        doubtful = set(on_entry[label])
        for inst in block.body:
            reads[id(inst)] = [name for name in _reads(inst) if name in doubtful]
            _step(inst, doubtful)
    entry = blocks[min(blocks)]
    names = sorted({name for names in reads.values() for name in names})
    flags = {name: entry.scope.redefine("assigned", entry.loc) for name in names}

    for block in blocks.values():
        body = [_set(flags[name], False, entry.loc) for name in names if block is entry]
        for inst in block.body:
            tested = [flags[name] for name in reads[id(inst)]]
            for flag in [] if _is_copy(inst) else tested:
                body += _test(block.scope, flag, inst.loc)
            body.append(inst)
            if isinstance(inst, ir.Assign) and inst.target.name in flags:
                state = tested[0] if _is_copy(inst) and tested else not _clears(inst)
                body.append(_set(flags[inst.target.name], state, inst.loc))
        block.body = body
    func_ir._definitions = ir_utils.build_definitions(blocks)


def refuse_never_assigned(func_ir: Any) -> None:
    """Numba removes a branch whose condition is constant, which may hold the only assignment."""
    statements = [inst for block in func_ir.blocks.values() for inst in block.body]
    assigned = {inst.target.name for inst in statements if isinstance(inst, ir.Assign)}
    for inst in statements:
        for name in sorted(set(_reads(inst)) - assigned):
            raise Mistake(f"`{name}` is read here, but is never assigned.", inst.loc)


def _set(flag: ir.Var, value: ir.Var | bool, loc: ir.Loc) -> ir.Assign:
    return ir.Assign(ir.Const(value, loc) if isinstance(value, bool) else value, flag, loc)


def _test(scope: ir.Scope, flag: ir.Var, loc: ir.Loc) -> list[ir.Assign]:
    function, result = scope.make_temp(loc), scope.make_temp(loc)
    return [
        ir.Assign(ir.Global("require_assigned", require_assigned, loc), function, loc),
        ir.Assign(ir.Expr.call(function, [flag], (), loc), result, loc),
    ]


def _doubtful_on_entry(blocks: dict[int, ir.Block]) -> dict[int, set[str]]:
    """For each block, the variables that some path to it leaves unassigned."""
    graph = analysis.compute_cfg_from_blocks(blocks)
    targets = [inst.target for block in blocks.values() for inst in block.find_insts(ir.Assign)]
    on_entry: dict[int, set[str]] = {label: set() for label in blocks}
    on_entry[min(blocks)] = {var.name for var in targets if not var.is_temp}
    pending = set(blocks)
    while pending:
        pending.remove(label := min(pending))
        doubtful = set(on_entry[label])
        for inst in blocks[label].body:
            _step(inst, doubtful)
        for after, _ in graph.successors(label):
            if not doubtful <= on_entry[after]:
                on_entry[after] |= doubtful
                pending.add(after)
    return on_entry


def _step(inst: ir.Inst, doubtful: set[str]) -> None:
    if _clears(inst) or (_is_copy(inst) and inst.value.name in doubtful):
        doubtful.add(inst.target.name)
    elif isinstance(inst, ir.Assign):
        doubtful.discard(inst.target.name)


def _is_copy(inst: ir.Inst) -> bool:
    """A copy passes its flag on untested. Since Python 3.12 a comprehension saves and restores its
    variable, assigned or not."""
    return isinstance(inst, ir.Assign) and isinstance(inst.value, ir.Var)


def _clears(inst: ir.Inst) -> bool:
    return isinstance(inst, ir.Assign) and getattr(inst.value, "op", None) == "undef"


def _reads(inst: ir.Inst) -> list[str]:
    read = inst.value if isinstance(inst, ir.Assign) else inst
    found = [read] if isinstance(read, ir.Var) else getattr(read, "list_vars", list)()
    return [var.name for var in found]
