"""Runs one function's bytecode on symbolic values, which generates its code in the caller.

Each method in capitals is the instruction of that name, for Python 3.11 to 3.13.
"""

import builtins
import contextlib
import importlib
import operator
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from types import CellType, CodeType
from typing import Any

from stratus.model.compiler import iteration, lists, objects, operators
from stratus.model.compiler.bytecode import (
    BasicBlock,
    Instruction,
    LoopRegion,
    Node,
    decode,
    starts_for_loop,
)
from stratus.model.compiler.errors import Unreachable, UserCodeError
from stratus.model.compiler.flow import Edge
from stratus.model.compiler.frames import Frame
from stratus.model.compiler.library import containers, primitives
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.registry import is_library
from stratus.model.compiler.values import (
    UNBOUND,
    Closure,
    Instance,
    Message,
    Variable,
    VirtualList,
    describe,
    is_constant,
    python_type,
)

#: The empty place beside a function on the stack, where a method's object would be.
_NULL: Any = object()
_UNSUPPORTED = {
    "STORE_GLOBAL": "it cannot change a global. Only the state lasts between calls.",
    "LOAD_BUILD_CLASS": "it cannot define a class. Do that outside the function.",
    "GET_YIELD_FROM_ITER": "it cannot use `yield from`. Write a loop that yields.",
    "MATCH_CLASS": "`match` takes only numbers, enums, tuples and lists.",
    "MATCH_MAPPING": "`match` takes only numbers, enums, tuples and lists.",
}


class Interpreter(Frame):
    """Runs one call. `on_yield` compiles the body of the loop that consumes a generator."""

    def __init__(
        self,
        flow: ModelFlow,
        code: CodeType,
        globals: dict[str, Any],
        on_yield: Callable[[Any], None] | None = None,
    ) -> None:
        super().__init__(code, globals, flow.frame, flow.place(id(code)))
        self.flow, self.on_yield = flow, on_yield
        self._keywords: tuple[str, ...] = ()
        #: The paths that have reached each offset, and those that have returned.
        self._waiting: dict[int, list[Edge | None]] = defaultdict(list)
        self._returns: list[Edge] = []

    def run(self, arguments: list[Any], cells: tuple[Any, ...]) -> Any:
        """Returns the result, or raises `Unreachable` if no path returns."""
        flow, program = self.flow, decode(self.code)
        unassigned = [UNBOUND] * (len(program.names) - len(arguments) - len(cells))
        values = enumerate([*arguments, *unassigned, *cells])
        self.names = program.names
        self.slots = [flow.declare((self.place, number), value) for number, value in values]
        with self._current():
            if program.handler:
                self.line = program.handler.line
                raise UserCodeError("it cannot use `try` or `with`.")
            self._waiting[0].append(flow.leave())
            self._run_nodes(program.nodes)
            (result,) = flow.merge(self._returns)
        for slot in self.slots:
            del flow.variables[slot]
        return result

    @contextlib.contextmanager
    def _current(self) -> Iterator[None]:
        outer, self.flow.frame = self.flow.frame, self
        try:
            yield
        except UserCodeError as error:
            error.site = error.site or self.innermost_of_user().site()
            raise
        except (
            ArithmeticError,
            AssertionError,
            AttributeError,
            LookupError,
            TypeError,
            ValueError,
        ) as cause:
            failure = UserCodeError(
                f"this line is not supported ({cause!r:.200}). Please report it."
            )
            failure.site = self.innermost_of_user().site()
            raise failure from cause
        finally:
            self.flow.frame = outer

    def _run_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.offset not in self._waiting:
                continue
            with contextlib.suppress(Unreachable):
                self._arrive(node.offset)
                if isinstance(node, BasicBlock):
                    self._run_block(node)
                elif starts_for_loop(node.header):
                    self._run_for(node)
                else:
                    self._run_while(node)

    def _arrive(self, offset: int) -> None:
        self.stack = self.flow.merge(self._waiting.pop(offset, ()))

    def _go(self, offset: Any) -> None:
        self._waiting[offset].append(self.flow.leave(*self.stack))

    def _run_block(self, block: BasicBlock) -> None:
        # Work that is folded away still counts, so that unrolling cannot take long.
        self.flow.size += 1
        for instruction in block.instructions:
            self.offset, self.line = instruction.offset, instruction.line
            getattr(self, instruction.name, self._unsupported)(instruction)
        self._go(block.next)

    def _run_for(self, loop: LoopRegion) -> None:
        stack, (step,) = list(self.stack), loop.header.instructions
        self.offset, self.line = step.offset, step.line

        def body(item: Any) -> None:
            with self._current(), self._visiting(stack, item):
                self.stack = [*stack, item]
                self._go(loop.header.next)
                self._run_nodes(loop.body)
                self.offset, self.line = step.offset, step.line
                self._arrive(loop.offset)

        iteration.iterate(self.flow, stack[-1], body)
        # Since Python 3.12 the instructions after a loop drop its iterator and an item.
        self.stack = [*stack, None] if sys.version_info >= (3, 12) else stack[:-1]
        self._go(step.value)

    @contextlib.contextmanager
    def _visiting(self, stack: list[Any], item: Any) -> Iterator[None]:
        *below, items = stack
        if type(items) is tuple:
            at = next((number for number, it in enumerate(items) if it is item), len(items))
            self._other_items[len(below)] = items[:at] + items[at + 1 :]
        try:
            yield
        finally:
            self._other_items.pop(len(below), None)

    def _run_while(self, loop: LoopRegion) -> None:
        stack = list(self.stack)

        def run_once(_: Any) -> None:
            self.stack = list(stack)
            with contextlib.suppress(Unreachable):
                self._run_block(loop.header)
            self._run_nodes(loop.body)
            self._arrive(loop.offset)

        self.flow.loop(self.flow.place("while", loop.offset), run_once)

    def _unsupported(self, step: Instruction) -> None:
        raise UserCodeError(_UNSUPPORTED.get(step.name, "this statement is not supported."))

    def _pop(self, count: int) -> list[Any]:
        start = len(self.stack) - count
        taken, self.stack[start:] = self.stack[start:], []
        return taken

    def _apply(self, function: Callable[..., Any], count: int, *first: Any) -> None:
        """Replaces the top of the stack by `function(flow, *first, *top)`."""
        self.stack.append(function(self.flow, *first, *self._pop(count)))

    def _invoke(self, function: Any, *arguments: Any, **keywords: Any) -> None:
        self.stack.append(self.flow.invoke(function, *arguments, **keywords))

    # The stack and variables

    def POP_TOP(self, _: Instruction) -> None:
        self.stack.pop()

    def END_FOR(self, _: Instruction) -> None:
        self._pop(2 if sys.version_info < (3, 13) else 1)

    def PUSH_NULL(self, _: Instruction) -> None:
        self.stack.append(_NULL)

    def COPY(self, step: Instruction) -> None:
        self.stack.append(self.stack[-step.argument])

    def SWAP(self, step: Instruction) -> None:
        self.stack[-1], self.stack[-step.argument] = self.stack[-step.argument], self.stack[-1]

    def LOAD_CONST(self, step: Instruction) -> None:
        self.stack.append(self.code.co_consts[step.argument])

    def _load(self, number: int) -> None:
        self.stack.append(self.flow.read(self.slots[number], self.names[number]))

    def _store(self, number: int) -> None:
        self.flow.assign(self.slots[number], self.stack.pop())

    def LOAD_FAST(self, step: Instruction) -> None:
        self._load(step.argument)

    def STORE_FAST(self, step: Instruction) -> None:
        self._store(step.argument)

    def LOAD_FAST_LOAD_FAST(self, step: Instruction) -> None:
        self._load(step.argument >> 4)
        self._load(step.argument & 15)

    def STORE_FAST_LOAD_FAST(self, step: Instruction) -> None:
        self._store(step.argument >> 4)
        self._load(step.argument & 15)

    def STORE_FAST_STORE_FAST(self, step: Instruction) -> None:
        self._store(step.argument >> 4)
        self._store(step.argument & 15)

    def DELETE_FAST(self, step: Instruction) -> None:
        self._load(step.argument)
        self.stack[-1] = UNBOUND
        self._store(step.argument)

    def LOAD_FAST_AND_CLEAR(self, step: Instruction) -> None:
        """Saves a variable during a comprehension. That does not count as reading it."""
        self.stack += [self.flow.variables[self.slots[step.argument]], UNBOUND]
        self._store(step.argument)

    def MAKE_CELL(self, step: Instruction) -> None:
        slot = self.slots[step.argument]
        self.flow.assign(slot, self.flow.declare(self.flow.place(), self.flow.variables[slot]))

    def LOAD_DEREF(self, step: Instruction) -> None:
        cell = self.flow.read(self.slots[step.argument])
        if isinstance(cell, Variable):
            self.stack.append(self.flow.read(cell, step.value))
        elif cell == CellType():
            raise UserCodeError(f"`{step.value}` has no value.")
        else:
            self.flow.outside.note(getattr, cell, "cell_contents")
            self.stack.append(objects.from_outside(self.flow, cell.cell_contents, step.value))

    def STORE_DEREF(self, step: Instruction) -> None:
        cell = self.flow.read(self.slots[step.argument])
        if not isinstance(cell, Variable):
            raise UserCodeError(
                "it cannot change a `nonlocal` variable from outside the model. Only the state "
                "lasts between calls."
            )
        self.flow.assign(cell, self.stack.pop())

    def LOAD_GLOBAL(self, step: Instruction) -> None:
        if not is_library(self.code, self.globals):
            self.flow.outside.note(_global, self.globals, step.value)
        value = _global(self.globals, step.value)
        if value is UNBOUND:
            raise UserCodeError(f"name {step.value!r} is not defined.")
        self.stack += [_NULL] * (step.argument & 1)
        self.stack.append(objects.from_outside(self.flow, value, step.value))

    def IMPORT_NAME(self, step: Instruction) -> None:
        level, names = self._pop(2)
        self.flow.outside.note(_imported, self.globals, step.value, names or (), level)
        try:
            self.stack.append(_imported(self.globals, step.value, names or (), level))
        except ImportError as error:
            raise UserCodeError(f"{error}.") from None

    def IMPORT_FROM(self, step: Instruction) -> None:
        self.stack.append(objects.attribute(self.flow, self.stack[-1], step.value))

    # Attributes, items and operators

    def LOAD_ATTR(self, step: Instruction) -> None:
        subject = self.stack.pop()
        is_method = step.name == "LOAD_METHOD" or (
            sys.version_info >= (3, 12) and step.argument & 1
        )
        self.stack += [_NULL] * is_method
        self.stack.append(objects.attribute(self.flow, subject, step.value))

    LOAD_METHOD = LOAD_ATTR

    def STORE_ATTR(self, step: Instruction) -> None:
        value, subject = self._pop(2)
        objects.set_attribute(self.flow, subject, step.value, value)

    def BINARY_SUBSCR(self, _: Instruction) -> None:
        self._apply(operators.get_item, 2)

    def STORE_SUBSCR(self, _: Instruction) -> None:
        value, subject, index = self._pop(3)
        operators.set_item(self.flow, subject, index, value)

    def DELETE_SUBSCR(self, _: Instruction) -> None:
        subject, index = self._pop(2)
        self.flow.invoke(objects.attribute(self.flow, subject, "__delitem__"), index)

    def BUILD_SLICE(self, step: Instruction) -> None:
        self.stack.append(slice(*self._pop(step.argument)))

    def BINARY_SLICE(self, step: Instruction) -> None:
        self.stack.append(slice(*self._pop(2)))
        self.BINARY_SUBSCR(step)

    def STORE_SLICE(self, step: Instruction) -> None:
        self.stack.append(slice(*self._pop(2)))
        self.STORE_SUBSCR(step)

    def BINARY_OP(self, step: Instruction) -> None:
        function = operators.in_place if step.text.endswith("=") else operators.binary
        self._apply(function, 2, step.text.rstrip("="))

    def COMPARE_OP(self, step: Instruction) -> None:
        self._apply(operators.binary, 2, step.value)
        if sys.version_info >= (3, 13) and step.argument & 16:
            self.TO_BOOL(step)

    def IS_OP(self, step: Instruction) -> None:
        self._apply(operators.is_same, 2)
        if step.argument:
            self.UNARY_NOT(step)

    def CONTAINS_OP(self, step: Instruction) -> None:
        self._apply(operators.is_in, 2)
        if step.argument:
            self.UNARY_NOT(step)

    def TO_BOOL(self, _: Instruction) -> None:
        self._apply(operators.truth, 1)

    def UNARY_NOT(self, _: Instruction) -> None:
        self.stack.append(operators.truth(self.flow, self.stack.pop()) ^ True)

    def UNARY_NEGATIVE(self, _: Instruction) -> None:
        self._apply(operators.unary, 1, operator.neg)

    def UNARY_POSITIVE(self, _: Instruction) -> None:
        self._apply(operators.unary, 1, operator.pos)

    def UNARY_INVERT(self, _: Instruction) -> None:
        self._apply(operators.unary, 1, operator.invert)

    def CALL_INTRINSIC_1(self, step: Instruction) -> None:
        getattr(self, step.text.removeprefix("INTRINSIC_"), self._unsupported)(step)

    # Containers

    def BUILD_TUPLE(self, step: Instruction) -> None:
        self.stack.append(tuple(self._pop(step.argument)))

    def BUILD_LIST(self, step: Instruction) -> None:
        self.stack.append(lists.new_list(self.flow, self._pop(step.argument)))

    def BUILD_SET(self, step: Instruction) -> None:
        self._invoke(containers.make_set, tuple(self._pop(step.argument)))

    def BUILD_MAP(self, step: Instruction) -> None:
        items = self._pop(2 * step.argument)
        self._invoke(containers.make_dict, tuple(zip(items[::2], items[1::2], strict=True)))

    def BUILD_CONST_KEY_MAP(self, step: Instruction) -> None:
        *values, keys = self._pop(step.argument + 1)
        self._invoke(containers.make_dict, tuple(zip(keys, values, strict=True)))

    def _add_to_container(self, step: Instruction, method: str, count: int = 1) -> None:
        arguments = self._pop(count)
        container = self.stack[-step.argument]
        self.flow.invoke(objects.attribute(self.flow, container, method), *arguments)

    def LIST_APPEND(self, step: Instruction) -> None:
        is_list = python_type(self.stack[-step.argument - 1]) is list
        self._add_to_container(step, "append" if is_list else "add")

    def LIST_EXTEND(self, step: Instruction) -> None:
        is_list = python_type(self.stack[-step.argument - 1]) is list
        self._add_to_container(step, "extend" if is_list else "update")

    def MAP_ADD(self, step: Instruction) -> None:
        # Python passes the keywords of a long call in a dict. Searching that dict in compiled code
        # would lose which key is which, so a new constant key is added at compile time.
        target, (key, value) = self.stack[-step.argument - 2], self.stack[-2:]
        known = self._known_keywords(target)
        if known is None or not isinstance(key, str) or key in known:
            self._add_to_container(step, "__setitem__", 2)
            return
        self._pop(2)
        key_list, value_list = target.values
        self.flow.assign(key_list.state, (*known, key))
        self.flow.assign(value_list.state, (*known.values(), value))

    def _known_keywords(self, value: Any) -> dict[str, Any] | None:
        """The items of a dict that the model made, if all its keys are constant strings."""
        if not isinstance(value, Instance) or value.cls is not containers.Dict:
            return None
        if not all(isinstance(part, VirtualList) for part in value.values):
            return None
        keys, values = (lists.known_items(self.flow, part) for part in value.values)
        if keys is None or values is None or not all(isinstance(key, str) for key in keys):
            return None
        return dict(zip(keys, values, strict=True))

    def DICT_MERGE(self, step: Instruction) -> None:
        self._add_to_container(step, "add_keywords")

    def LIST_TO_TUPLE(self, _: Instruction) -> None:
        self._apply(lists.freeze, 1)

    def UNPACK_SEQUENCE(self, step: Instruction) -> None:
        self.stack += iteration.unpack(self.flow, self.stack.pop(), step.argument)[::-1]

    def UNPACK_EX(self, step: Instruction) -> None:
        counts = step.argument & 255, step.argument >> 8
        before, middle, after = self.flow.invoke(containers.split, self.stack.pop(), *counts)
        self.stack += [*before, middle, *after][::-1]

    def GET_ITER(self, _: Instruction) -> None:
        """A loop is compiled from the iterable itself, so there is no iterator."""

    def GET_LEN(self, _: Instruction) -> None:
        self._invoke(len, self.stack[-1])

    def MATCH_SEQUENCE(self, _: Instruction) -> None:
        self._invoke(primitives.matches_sequence, self.stack[-1])

    # Strings

    def _format(self, value: Any, spec: Any = "") -> None:
        is_known = isinstance(value, str | int | float) and isinstance(spec, str)
        self.stack.append(format(value, spec) if is_known else Message("{...}"))

    def CONVERT_VALUE(self, _: Instruction) -> None:
        self.stack[-1] = Message("{...}")

    def FORMAT_VALUE(self, step: Instruction) -> None:
        self._format(*self._pop(2 if step.argument & 4 else 1))
        if step.argument & 3:
            self.CONVERT_VALUE(step)

    def FORMAT_SIMPLE(self, _: Instruction) -> None:
        self._format(self.stack.pop())

    def FORMAT_WITH_SPEC(self, _: Instruction) -> None:
        self._format(*self._pop(2))

    def BUILD_STRING(self, step: Instruction) -> None:
        parts = self._pop(step.argument)
        text = "".join(getattr(part, "text", part) for part in parts)
        self.stack.append(text if is_constant(tuple(parts)) else Message(text))

    # Jumps

    def JUMP(self, step: Instruction) -> None:
        self._go(step.value)
        raise Unreachable

    def _jump_unless(self, condition: Any, step: Instruction) -> None:
        if condition is False:
            self.JUMP(step)
        self._waiting[step.value].append(self.flow.branch(condition, *self.stack))

    def POP_JUMP_IF_FALSE(self, step: Instruction) -> None:
        self._jump_unless(operators.truth(self.flow, self.stack.pop()), step)

    def POP_JUMP_IF_TRUE(self, step: Instruction) -> None:
        self._jump_unless(operators.truth(self.flow, self.stack.pop()) ^ True, step)

    def POP_JUMP_IF_NONE(self, step: Instruction) -> None:
        self._jump_unless(operators.is_same(self.flow, self.stack.pop(), None) ^ True, step)

    def POP_JUMP_IF_NOT_NONE(self, step: Instruction) -> None:
        self._jump_unless(operators.is_same(self.flow, self.stack.pop(), None), step)

    def JUMP_IF_FALSE_OR_POP(self, step: Instruction) -> None:
        self._jump_unless(operators.truth(self.flow, self.stack[-1]), step)
        self.stack.pop()

    def JUMP_IF_TRUE_OR_POP(self, step: Instruction) -> None:
        self._jump_unless(operators.truth(self.flow, self.stack[-1]) ^ True, step)
        self.stack.pop()

    # Calls, returns and exceptions

    def KW_NAMES(self, step: Instruction) -> None:
        self._keywords = self.code.co_consts[step.argument]

    def CALL_KW(self, step: Instruction) -> None:
        self._keywords = self.stack.pop()
        self.CALL(step)

    def CALL(self, step: Instruction) -> None:
        names, self._keywords = self._keywords, ()
        keywords = dict(zip(names, self._pop(len(names)), strict=True))
        given = [it for it in self._pop(step.argument - len(names) + 2) if it is not _NULL]
        self.stack.append(self.flow.invoke(*given, **keywords))

    def CALL_FUNCTION_EX(self, step: Instruction) -> None:
        given = self.stack[-1]
        keywords = self._known_keywords(self.stack.pop()) if step.argument & 1 else {}
        if keywords is None:
            pairs = self.flow.invoke(containers.pairs_of, given)
            keywords = dict(iteration.fixed_items(self.flow, pairs))
        if not all(isinstance(name, str) for name in keywords):
            raise UserCodeError("the keys of a dict after `**` must be constant strings.")
        function, starred = (it for it in self._pop(3) if it is not _NULL)
        arguments = iteration.fixed_items(self.flow, starred)
        self.stack.append(self.flow.invoke(function, *arguments, **keywords))

    def MAKE_FUNCTION(self, step: Instruction) -> None:
        state = self.flow.declare(self.flow.place(), ((), ()))
        self.stack.append(Closure(self.flow.clock(), state, self.stack.pop(), self.globals))
        for flag in (8, 4, 2, 1):
            if step.argument & flag:
                self.SET_FUNCTION_ATTRIBUTE(step._replace(argument=flag))

    def SET_FUNCTION_ATTRIBUTE(self, step: Instruction) -> None:
        closure, value = self.stack.pop(), self.stack.pop()
        defaults, keyword_defaults = self.flow.read(closure.state)
        if step.argument == 1:
            defaults = value
        elif step.argument == 2:
            pairs = self.flow.invoke(containers.pairs_of, value)
            keyword_defaults = iteration.fixed_items(self.flow, pairs)
        elif step.argument == 8:
            closure.cells = value
        self.flow.assign(closure.state, (defaults, keyword_defaults))
        self.stack.append(closure)

    def RETURN_VALUE(self, _: Instruction) -> None:
        self._returns.append(self.flow.leave(self.stack.pop()))
        raise Unreachable

    def RETURN_CONST(self, step: Instruction) -> None:
        self.LOAD_CONST(step)
        self.RETURN_VALUE(step)

    def RETURN_GENERATOR(self, _: Instruction) -> None:
        self.stack.append(None)

    def YIELD_VALUE(self, _: Instruction) -> None:
        if self.on_yield is None:
            raise UserCodeError("it cannot use `async`.")
        self.flow.suspended.append(self)
        try:
            self.on_yield(self.stack.pop())
        finally:
            self.flow.suspended.pop()
        self.stack.append(None)

    def LOAD_ASSERTION_ERROR(self, _: Instruction) -> None:
        self.stack.append(AssertionError)

    def RAISE_VARARGS(self, step: Instruction) -> None:
        error = self._pop(step.argument)[0] if step.argument else RuntimeError
        if isinstance(error, type | BaseException):
            error = self.flow.invoke(error) if isinstance(error, type) else Message(repr(error))
        self.flow.fail(
            error.text if isinstance(error, Message) else f"TypeError: {describe(error)}"
        )


def _global(globals: dict[str, Any], name: str) -> Any:
    return globals.get(name, vars(builtins).get(name, UNBOUND))


def _imported(globals: dict[str, Any], module: str, names: tuple[str, ...], level: int) -> Any:
    return importlib.__import__(module, globals, {}, names, level)
