"""Inlines the helpers that the analysis of a loop must see into: those that it passes `emit` to,
and formulas of several arguments, which may be products of a weight for each axis."""

import dis
import inspect
from collections.abc import Iterator
from types import CodeType
from typing import Any

from numba.core import analysis, compiler, inline_closurecall, ir, ir_utils

from stratus.model.compiler.unit import USERS_MARK

#: Ends the inlining of a recursive helper.
MAX_INLINED_CALLS = 16
#: The name of the helper that each inlined file and line came from.
INLINED_LINES: dict[tuple[str, int], str] = {}


def inline_helpers(func_ir: Any, emits: set[int]) -> None:
    """Changes untyped IR. `emits` has the numbers of the function's arguments that are `emit`."""
    for _ in range(MAX_INLINED_CALLS):
        func_ir._definitions = ir_utils.build_definitions(func_ir.blocks)
        calls = list(_find_calls(func_ir, emits))
        if not calls:
            return
        _, block, index, helper = max(calls, key=lambda call: call[0])
        body = compiler.run_frontend(helper, inline_closures=True)
        lines = {inst.loc.line for part in body.blocks.values() for inst in part.body}
        INLINED_LINES.update({(body.loc.filename, line): helper.__name__ for line in lines})
        worker = inline_closurecall.InlineWorker(validator=None)
        worker.inline_ir(func_ir, block, index, body, callee_freevars=())


def _find_calls(func_ir: Any, emits: set[int]) -> Iterator[tuple[bool, ir.Block, int, Any]]:
    """Whether each passes `emit`, where it is, and its helper."""

    def definition(var: ir.Var) -> Any:
        return ir_utils.guard(ir_utils.get_definition, func_ir, var)

    graph = analysis.compute_cfg_from_blocks(func_ir.blocks)
    for label in sorted({label for loop in graph.loops().values() for label in loop.body}):
        for index, inst in enumerate(func_ir.blocks[label].body):
            call: Any = getattr(inst, "value", None)
            if getattr(call, "op", None) != "call":
                continue
            given = [definition(var) for var in [*call.args, *dict(call.kws).values()]]
            callee = definition(call.func)
            if not isinstance(callee, ir.Global | ir.FreeVar):
                continue
            helper = getattr(callee.value, "py_func", None)
            passes_emit = any(isinstance(it, ir.Arg) and it.index in emits for it in given)
            if helper and (passes_emit or _is_formula(helper)) and _can_inline(helper, call):
                yield passes_emit, func_ir.blocks[label], index, helper


def _is_formula(helper: Any) -> bool:
    """With a branch, it would hide more from the analysis inlined than as a call."""
    return helper.__code__.co_argcount > 1 and not dis.findlabels(helper.__code__.co_code)


def _can_inline(helper: Any, call: ir.Expr) -> bool:
    """Whether the helper means the same in its caller. Numba resolves a test for `None` from the
    types of a function's own arguments, and gives an inner function its caller's globals."""
    code = helper.__code__
    names = code.co_varnames[: code.co_argcount]
    operations = {instruction.opname for instruction in dis.get_instructions(code)}
    return (
        USERS_MARK in helper.__globals__
        and not (call.vararg or call.varkwarg or code.co_kwonlyargcount)
        and not code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS | inspect.CO_GENERATOR)
        and len(call.args) + len(call.kws) == len(names)
        and set(names[len(call.args) :]) == dict(call.kws).keys()
        and not any(isinstance(constant, CodeType) for constant in code.co_consts)
        and not any(name == "IS_OP" or name.endswith("_NONE") for name in operations)
    )
