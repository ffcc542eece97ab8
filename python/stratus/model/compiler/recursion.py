"""Compiles a recursive call as a call of a real function, one for each type of its arguments."""

from typing import Any

from stratus.model.compiler import merging
from stratus.model.compiler.errors import Unreachable, UserCodeError
from stratus.model.compiler.flow import MAX_LOOP_PASSES
from stratus.model.compiler.ir import BOOL, POINTER, escape, instructions
from stratus.model.compiler.model_flow import ModelFlow, Recursion
from stratus.model.compiler.values import UNBOUND, Closure, Variable

#: How many recursive functions may be generated inside one another.
MAX_NESTED_RECURSIONS = 6


def call(flow: ModelFlow, function: Any, values: tuple[Any, ...]) -> Any:
    """Calls a real function. What its closures can read is passed by value."""
    variables = _captured(flow, (function, values))
    active = [
        it for it in flow.recursions if it.function is function and {*it.variables} == {*variables}
    ]
    variables = active[0].variables if active else variables
    inputs = values, tuple(flow.peek(variable) for variable in variables)
    type = merging.generalise(merging.type_of(flow, inputs), shapes=True)
    for part in merging.stateful_parts(type):
        if not isinstance(part, Closure):
            merging.require_lasting(flow, merging.known(part))
    recursion, op = next((it for it in active if _accepts(flow, it.inputs, type)), None), "reenter"
    if recursion is None:
        if len(flow.recursions) >= MAX_NESTED_RECURSIONS:
            raise UserCodeError("this recursion has arguments of another type at each level.")
        recursion = Recursion(function, f"recursive{flow.clock()}", variables, type)
        op = _define(flow, recursion, variables)
    type = recursion.inputs
    flow.aliases.note_kept((recursion.name, "inputs"), inputs, flow.moment())
    flow.require(flow.call("has_stack", result=BOOL), "RecursionError: it recursed too deeply")
    pairs = zip(merging.flatten(flow, inputs, type), merging.leaf_types(type), strict=True)
    leaves, result = [flow.value(*pair) for pair in pairs], _struct(recursion.result)
    returned = flow.call(recursion.name, flow.scope.pointer, *leaves, result=result, op=op)
    if recursion.result is None:
        flow.end("unreachable")
        raise Unreachable
    fields = [
        flow.add("field", leaf, f"extractvalue {escape(result)} {{}}, {number}", returned)
        for number, leaf in enumerate(merging.leaf_types(recursion.result))
    ]
    made = merging.build(recursion.result, iter(fields))
    flow.aliases.note_taken((recursion.name, "result"), made)
    return made


def _accepts(flow: ModelFlow, declared: merging.Type, given: merging.Type) -> bool:
    return merging.same(merging.join(flow, declared, given), declared)


def _struct(type: merging.Type | None) -> str:
    return "{" + ", ".join(merging.leaf_types(type) if type else ()) + "}"


def _captured(flow: ModelFlow, value: Any) -> list[Variable]:
    """The variables that the closures within a value can read."""
    found: dict[Variable, None] = {}
    waiting = [value]
    while waiting:
        for part in merging.stateful_parts(merging.type_of(flow, waiting.pop())):
            for variable in (part.state, *part.cells) if isinstance(part, Closure) else ():
                if isinstance(variable, Variable) and variable not in found:
                    found[variable] = None
                    waiting.append(flow.peek(variable))
    return list(found)


def _define(flow: ModelFlow, recursion: Recursion, variables: list[Variable]) -> str:
    """Generates a recursive function, again until its result's type is stable. Returns the `op`
    that describes the effects of calling it."""
    outer = flow.variables, flow.loops, flow.scope, flow.recursions, flow.size
    count = len(flow.functions)
    try:
        flow.loops, flow.recursions = (), (*flow.recursions, recursion)
        for _ in range(MAX_LOOP_PASSES):
            del flow.functions[count:]
            if _generate(flow, recursion, variables):
                ops = {it.op for made in flow.functions[count:] for it in instructions(made.blocks)}
                # The effects of a function that is still being generated are not known yet.
                if ops & {"emit", "flush"} or ("reenter" in ops and len(flow.recursions) > 1):
                    return "flush"
                return "write" if ops & {"store", "allocate", "write"} else "recurse"
    finally:
        flow.variables, flow.loops, flow.scope, flow.recursions, flow.size = outer
    raise UserCodeError("this recursion returns another type at each level.")


def _generate(flow: ModelFlow, recursion: Recursion, variables: list[Variable]) -> bool:
    """Returns false, and widens the assumed result, if the function can return something else."""
    types = [POINTER, *merging.leaf_types(recursion.inputs)]
    with flow.define(recursion.name, types, _struct(recursion.result)) as function:
        flow.scope = flow.scope.at(function.parameters[0])
        values, captured = merging.build(recursion.inputs, iter(function.parameters[1:]))
        flow.aliases.note_taken((recursion.name, "inputs"), (values, captured))
        flow.variables, count = dict(zip(variables, captured, strict=True)), len(flow.assignments)
        try:
            result = flow.inline(recursion.function, values)
        except Unreachable:
            result = UNBOUND
        if set(variables) & set(flow.assignments[count:]):
            raise UserCodeError("a recursive function cannot change a `nonlocal` variable.")
        if result is UNBOUND:
            return True
        type = merging.generalise(merging.type_of(flow, result), shapes=True)
        merging.require_lasting(flow, type)
        needed = merging.join(flow, recursion.result or type, type)
        if not merging.same(needed, recursion.result):
            recursion.result = needed
            return False
        flow.aliases.note_kept((recursion.name, "result"), result, flow.moment())
        struct, leaves = flow.zero(function.result), merging.flatten(flow, result, needed)
        escaped = escape(function.result)
        for number, (leaf, kind) in enumerate(zip(leaves, merging.leaf_types(needed), strict=True)):
            template = f"insertvalue {escaped} {{}}, {kind} {{}}, {number}"
            struct = flow.add("insert", function.result, template, struct, flow.value(leaf, kind))
        flow.end(f"ret {escaped} {{}}", struct)
        return True
