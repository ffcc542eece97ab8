"""Changes to Numba's passes, for the user's own functions only.

Numba's optimisations on its IR assume that nothing raises and that it sees every alias, so they are
left out. LLVM does the same work later, soundly.
"""

from collections.abc import Callable
from typing import Any

from numba.core import (
    bytecode,
    inline_closurecall,
    interpreter,
    ir,
    ir_utils,
    typed_passes,
    typeinfer,
)

from stratus.model.compiler import allowed
from stratus.model.compiler.subset import check_subset
from stratus.model.compiler.unbound import guard_unbound_reads
from stratus.model.compiler.unit import is_users


def install() -> None:
    """Changes Numba for the rest of this process."""
    _replace(bytecode.ByteCodePy312, "remove_build_list_swap_pattern", _drop_handlers, _first)
    _replace(interpreter, "peep_hole_call_function_ex_to_call_function_kw", _keep_starred, _first)
    # This forgets that a value can be used twice, as it is in `if (d := f(x)) < 4`.
    _replace(interpreter.Interpreter, "_remove_unused_temporaries", _skip, _first)
    _replace(inline_closurecall.InlineClosureCallPass, "run", _inline_closures, _own)
    _replace(inline_closurecall, "_inline_arraycall", _skip, _first)
    _replace(ir_utils, "remove_dead", _remove_inlined_closures, lambda *args: args[2])
    _replace(typeinfer.TypeInferer, "resolve_call", _widen_arguments, _own)
    _replace(typed_passes.PreLowerStripPhis, "run_pass", _check, _of_state)
    # These fuse array expressions, which moves a read past a later write.
    _replace(typed_passes.NopythonRewrites, "run_pass", _skip, _of_state)


def _replace(owner: Any, name: str, ours: Callable[..., Any], find_ir: Callable[..., Any]) -> None:
    """Calls `ours`, with the original first, if `find_ir` of the arguments is the user's code."""
    original = getattr(owner, name)

    def choose(*args: Any, **kws: Any) -> Any:
        if is_users(find_ir(*args)):
            return ours(original, *args, **kws)
        return original(*args, **kws)

    setattr(owner, name, choose)


def _first(func_ir: Any, *_: Any) -> Any:
    return func_ir


def _own(owner: Any, *_: Any) -> Any:
    return owner.func_ir


def _of_state(_pass: Any, state: Any) -> Any:
    return state.func_ir


def _skip(*_: Any, **__: Any) -> bool:
    return False


def _assignments(func_ir: Any) -> list[ir.Assign]:
    return [inst for block in func_ir.blocks.values() for inst in block.find_insts(ir.Assign)]


def _drop_handlers(original: Any, code: Any, entries: Any) -> list[Any]:
    """Since Python 3.12 a comprehension has an exception handler, which Numba removes only if there
    is no `if` in it. A model can catch nothing, so none of its handlers has an effect."""
    original(code, entries)
    return []


def _keep_starred(original: Any, func_ir: Any) -> Any:
    """Numba drops the starred argument of `f(*cell, name=1)`, so it is taken out and put back."""
    starred = {}
    for inst in _assignments(func_ir):
        if getattr(inst.value, "op", None) == "call" and inst.value.varkwarg and inst.value.vararg:
            made = func_ir._definitions[inst.value.vararg.name]
            if [getattr(value, "op", None) for value in made] != ["build_tuple"]:
                starred[inst.target.name], inst.value.vararg = inst.value.vararg, None
    func_ir = original(func_ir)
    for inst in _assignments(func_ir):
        if inst.target.name in starred:
            inst.value.vararg = starred[inst.target.name]
    return func_ir


def _inline_closures(original: Any, inliner: Any) -> None:
    original(inliner)
    # A long loop begins with an EXTENDED_ARG, which becomes an empty block before the real header.
    ir_utils.merge_adjacent_blocks(inliner.func_ir.blocks)
    guard_unbound_reads(inliner.func_ir)


def _remove_inlined_closures(_original: Any, blocks: Any, *_: Any) -> bool:
    """Removes what is unused and cannot have an effect. Returns whether there was any."""
    statements = [inst for block in blocks.values() for inst in block.body]
    used = set()
    for inst in statements:
        read = inst.value if isinstance(inst, ir.Assign) else inst
        if isinstance(read, ir.Var):
            used.add(read.name)
        elif isinstance(read, ir.Inst) and not isinstance(read, ir.Del):
            used |= {var.name for var in read.list_vars()}

    def is_dead(inst: Any) -> bool:
        if not isinstance(inst, ir.Assign) or inst.target.name in used:
            return False
        simple = isinstance(inst.value, ir.Var | ir.Const | ir.Global | ir.FreeVar)
        return simple or getattr(inst.value, "op", None) in ("make_function", "build_tuple")

    for block in blocks.values():
        block.body = [inst for inst in block.body if not is_dead(inst)]
    return any(map(is_dead, statements))


def _widen_arguments(original: Any, inferer: Any, callee: Any, args: Any, kws: Any) -> Any:
    """Python's `int`, `float` and `math` work in 64 bits. Numba's keep a narrower type."""
    if allowed.widens(callee):
        args = tuple(map(allowed.widened, args))
    return original(inferer, callee, args, kws)


def _check(original: Any, strip_phis: Any, state: Any) -> Any:
    changed = original(strip_phis, state)
    # A closure also passes through here before it is inlined, with no types yet.
    if state.typemap is not None:
        check_subset(state.func_ir, state.typemap, state.calltypes)
    return changed
