"""Changes to Numba's passes, for the user's own functions only.

Numba's optimisations on its IR assume that nothing raises and that it sees every alias, so they are
left out. LLVM does the same work later, soundly.
"""

import operator
from collections.abc import Callable
from typing import Any

from numba import types
from numba.core import (
    bytecode,
    inline_closurecall,
    interpreter,
    ir,
    ir_utils,
    typed_passes,
    typeinfer,
    untyped_passes,
)
from numba.core.utils import INPLACE_BINOPS_TO_OPERATORS
from numba.extending import lower_cast, overload

from stratus.model.compiler import allowed
from stratus.model.compiler.helpers import inline_helpers
from stratus.model.compiler.subset import check_array_update, check_subset
from stratus.model.compiler.unbound import guard_unbound_reads, refuse_never_assigned
from stratus.model.compiler.unit import is_users
from stratus.model.compiler.views import Method, Mistake

DTYPES = {bool: types.boolean, int: types.int64, float: types.float64}


def install() -> None:
    """Changes Numba for the rest of this process."""
    _replace(bytecode.ByteCodePy312, "remove_build_list_swap_pattern", _drop_handlers, _first)
    _replace(interpreter, "peep_hole_call_function_ex_to_call_function_kw", _keep_starred, _first)
    # This forgets that a value can be used twice, as it is in `if (d := f(x)) < 4`.
    _replace(interpreter.Interpreter, "_remove_unused_temporaries", _skip, _first)
    _replace(untyped_passes.InlineClosureLikes, "run_pass", _inline_helpers, _of_state)
    _replace(inline_closurecall.InlineClosureCallPass, "run", _inline_closures, _own)
    _replace(inline_closurecall.InlineClosureCallPass, "_inline_closure", _bind_keywords, _own)
    _replace(inline_closurecall, "_inline_arraycall", _skip, _first)
    _replace(ir_utils, "remove_dead", _remove_inlined_closures, lambda *args: args[2])
    _replace(untyped_passes.ReconstructSSA, "run_pass", _rename_once, _of_state)
    # These look for features that a model cannot use, and crash on `settings.table.sum()`.
    _replace(untyped_passes.InlineInlinables, "run_pass", _skip, _of_state)
    _replace(untyped_passes.FindLiterallyCalls, "run_pass", _skip, _of_state)
    _replace(typeinfer.TypeInferer, "resolve_call", _resolve_call, _own)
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
    _name_keywords(func_ir)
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


def _name_keywords(func_ir: Any) -> None:
    """In `f(*cell, name=a if b else c)`, Numba loses the name at the branch."""

    def constants(value: Any, seen: frozenset[str]) -> set[Any]:
        if not isinstance(value, ir.Var):
            return {value.value if isinstance(value, ir.Const) else None}
        made = [] if value.name in seen else func_ir._definitions[value.name]
        return {found for it in made for found in constants(it, seen | {value.name})}

    for inst in _assignments(func_ir):
        if getattr(inst.value, "op", None) == "build_map":
            for index, (key, _) in enumerate(inst.value.items):
                name, *others = constants(key, frozenset()) or [None]
                if isinstance(name, str) and not others:
                    inst.value.value_indexes[name] = index


def _inline_helpers(original: Any, inliner: Any, state: Any) -> Any:
    kinds = enumerate(state.args or ())
    emits = {number for number, kind in kinds if isinstance(kind, Method) and kind.label == "emit"}
    if emits:
        inline_helpers(state.func_ir, emits)
    return original(inliner, state)


def _inline_closures(original: Any, inliner: Any) -> None:
    original(inliner)
    # A long loop begins with an EXTENDED_ARG, which becomes an empty block before the real header.
    ir_utils.merge_adjacent_blocks(inliner.func_ir.blocks)
    guard_unbound_reads(inliner.func_ir)


def _bind_keywords(original: Any, inliner: Any, work: Any, block: Any, i: int, callee: Any) -> Any:
    """Numba inlines a closure only if its arguments are given by position."""
    call = block.body[i].value
    if getattr(callee, "op", None) == "make_function":
        given, names = dict(call.kws), callee.code.co_varnames[: callee.code.co_argcount]
        following = names[len(call.args) :][: len(given)]
        if call.vararg or set(following) != given.keys():
            raise Mistake("give an inner function its arguments one by one, with no gap.", call.loc)
        call.args, call.kws = [*call.args, *(given[name] for name in following)], ()
        # Numba appends every default to the arguments, and evaluates them again at each call.
        defaults = callee.defaults or ()
        if isinstance(defaults, ir.Var):
            defaults = inliner.func_ir.get_definition(defaults).items
        if not all(isinstance(inliner.func_ir.get_definition(it), ir.Const) for it in defaults):
            raise Mistake("an inner function's defaults must be written as numbers.", callee.loc)
        if (missing := len(names) - len(call.args)) > 0:
            call.args += defaults[-missing:]
    return original(inliner, work, block, i, callee)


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


def _rename_once(original: Any, to_ssa: Any, state: Any) -> Any:
    """A closure in SSA form cannot be inlined if only some of its paths assign a variable."""
    if state.typingctx is None:
        return False
    refuse_never_assigned(state.func_ir)
    return original(to_ssa, state)


def _resolve_call(original: Any, inferer: Any, callee: Any, args: Any, kws: Any) -> Any:
    """Types a call or an operator. Lowering converts each argument to the type given here."""
    function = allowed.identify(callee)
    if function in INPLACE_BINOPS_TO_OPERATORS.values() and isinstance(args[0], types.Array):
        check_array_update(function, *args)
    if function in allowed.TAKE_A_DTYPE:
        args, kws = tuple(map(_as_dtype, args)), {k: _as_dtype(kind) for k, kind in kws.items()}
    if function is operator.getitem and args[1] == types.int64:
        args = (_of_one_type(inferer, args[0]), args[1])
    if allowed.widens(callee):
        args = tuple(map(allowed.widened, args))
    return original(inferer, callee, args, kws)


def _of_one_type(inferer: Any, kind: types.Type) -> types.Type:
    """Numba cannot choose at run time among items of several types, as in `(1, 0.5)[n]`."""
    items = [types.unliteral(item) for item in kind] if isinstance(kind, types.Tuple) else []
    if items and all(allowed.present(item) in (types.int64, types.float64) for item in items):
        return types.UniTuple(inferer.context.unify_types(*items), len(items))
    return kind


def _as_dtype(kind: types.Type) -> types.Type:
    """Numba knows `np.float64` as a dtype, but not `float`."""
    dtype = DTYPES.get(allowed.identify(kind))
    return kind if dtype is None else types.NumberClass(dtype)


@overload(bool)
def _truth_of_a_number_or_none(value):
    if isinstance(value, types.Optional) and isinstance(value.type, types.Number):
        return lambda value: value is not None and value != 0
    return None


@lower_cast(types.Function, types.NumberClass)
def _cast_to_dtype(context: Any, *_: Any) -> Any:
    return context.get_dummy_value()


def _check(original: Any, strip_phis: Any, state: Any) -> Any:
    changed = original(strip_phis, state)
    # A closure also passes through here before it is inlined, with no types yet.
    if state.typemap is not None:
        check_subset(state.func_ir, state.typemap, state.calltypes)
    return changed
