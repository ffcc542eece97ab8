"""Compiles calls. Every call is inlined, except that a recursive one becomes a real function."""

import dataclasses
import enum
import functools
import inspect
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from stratus.model.compiler import arrays, folding, lists, masked, objects, recursion, registry
from stratus.model.compiler.errors import Retry, UserCodeError
from stratus.model.compiler.frames import Frame
from stratus.model.compiler.interpreter import Interpreter
from stratus.model.compiler.ir import Value
from stratus.model.compiler.library import builtins, containers
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.registry import Intrinsic, has_own_code
from stratus.model.compiler.values import (
    Array,
    Choice,
    Closure,
    ConstantList,
    Generator,
    HeapList,
    Instance,
    Message,
    Method,
    ReadOnlyList,
    Scalar,
    Symbolic,
    VirtualList,
    describe,
    is_constant,
    number_type,
    python_type,
)

#: How deeply calls may be inlined.
MAX_DEPTH = 50
#: The most instructions in a model, which bounds the time to compile it.
MAX_SIZE = 300_000

RANDOM = (
    "it draws random numbers, which would differ between machines. "
    "Use `cell.random()`, `cell.normal()` or `obs.random()` instead."
)
PRINT = "nodes cannot print. `stratus.reference(..., compiled=False)` can."
#: Given numbers, these make an array of no dimensions.
_MAKE_ARRAYS = (np.array, np.asarray, np.copy, np.where)
#: The dtype of each function's result follows that of so many of its first arguments. Functions
#: that work by element or join arrays follow theirs without help.
_KEEP_DTYPES = {
    **dict.fromkeys(["cumprod", "cumsum", "diag", "diff", "flip", "roll", "sort", "unique"], 1),
    **dict.fromkeys(["dot", "full", "inner", "matmul", "outer", "polyval"], 2),
    **dict.fromkeys(["nansum", "prod", "sum"], 1),
}


class _ArgumentError(Exception):
    """A call's arguments do not fit the function's parameters."""


class _Parts(NamedTuple):
    """What a function from outside the model and a `Closure` have in common."""

    code: types.CodeType
    globals: dict[str, Any]
    cells: tuple[Any, ...]


def call(
    flow: ModelFlow, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]
) -> Any:
    """Compiles `function(*arguments, **keywords)`, and returns its value."""
    if isinstance(function, Choice):
        return flow.cases(function, lambda it: call(flow, it, arguments, keywords))
    if isinstance(function, Method):
        result = call(flow, function.function, (function.subject, *arguments), keywords)
        return _converted(flow, function.subject, result) if _converts(flow, function) else result
    if isinstance(function, types.MethodType) and not _is_random(function):
        return call(flow, function.__func__, (function.__self__, *arguments), keywords)
    if isinstance(function, functools.partial):
        return call(flow, function.func, (*function.args, *arguments), function.keywords | keywords)
    if _is_foldable(function):
        result = folding.fold(flow, function, *arguments, **keywords)
        if result is not NotImplemented:
            return result
    replacement = registry.replacement_for(function)
    run = functools.partial(_dispatch, flow, replacement or objects.unwrap(function))
    is_numpys = replacement and (isinstance(function, np.ufunc) or "numpy" in _home(function))
    try:
        if is_numpys or masked.is_array_method(function):
            result = masked.call(flow, function, arguments, keywords, run)
        else:
            result = run(arguments, keywords)
    except _ArgumentError as error:
        if replacement or isinstance(function, Intrinsic) or _is_library(function):
            advice = "does not take these arguments here. docs/python.md lists what it takes."
            raise UserCodeError(f"`{_name(function)}` {advice}") from None
        raise UserCodeError(f"`{_name(function)}` {error}.") from None
    if isinstance(function, functools._lru_cache_wrapper):
        flow.aliases.note_kept(function, result, flow.moment())
        return _read_only(flow, result)
    is_users = calls_for_the_user(flow.frame)
    if is_users and is_numpys and function.__name__ in _KEEP_DTYPES and "dtype" not in keywords:
        result = arrays.made_from_lists(flow, result, arguments[: _KEEP_DTYPES[function.__name__]])
    if is_users and isinstance(result, Scalar) and any(function is it for it in _MAKE_ARRAYS):
        made = _as_array(flow, result)
        if function is np.asarray:
            flow.aliases.note_sources(made, arguments[:1] or [keywords["a"]])
        return made
    return result


def calls_for_the_user(frame: Frame) -> bool:
    """`map` and `reduce` pass on the result of the user's choice of function."""
    passes_on = frame.code in (builtins.mapped.__code__, builtins.reduce.__code__)
    return passes_on or not registry.is_library(frame.code, frame.globals)


def _converts(flow: ModelFlow, method: Method) -> bool:
    return flow.may_be_array(method.subject) and _name(method.function).endswith("astype")


def _converted(flow: ModelFlow, subject: Scalar, result: Any) -> Any:
    """The result of `astype`, which is an array if its subject is."""
    if subject in flow.no_dimensions:
        return _as_array(flow, result)
    flow.aliases.note_successor(subject, result)
    return result


def _as_array(flow: ModelFlow, number: Scalar) -> Scalar:
    """An array of no dimensions."""
    made = Scalar(number.value, number.type)
    flow.no_dimensions.add(made)
    return made


def _read_only(flow: ModelFlow, value: Any) -> Any:
    """The result of a cached function. Python shares it between calls, and compiled code cannot."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: _read_only(flow, option))
    if isinstance(value, Array):
        return dataclasses.replace(value, writable=False)
    if isinstance(value, Instance):
        return dataclasses.replace(value, values=_read_only(flow, value.values))
    if isinstance(value, HeapList) and value.python_type is list:
        return dataclasses.replace(value, python_type=ReadOnlyList)
    if isinstance(value, VirtualList):
        return ConstantList(_read_only(flow, lists.known_items(flow, value)))
    if isinstance(value, Generator):
        raise UserCodeError("a cached function cannot give a generator. Give a tuple.")
    if isinstance(value, tuple):
        return tuple.__new__(type(value), [_read_only(flow, it) for it in tuple.__iter__(value)])
    return value


def _dispatch(flow: ModelFlow, function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
    if isinstance(function, Intrinsic):
        return _call_intrinsic(flow, function.function, arguments, keywords)
    if isinstance(function, Closure) or has_own_code(function):
        return _call_code(flow, function, _bind(flow, function, arguments, keywords))
    if _is_random(function):
        raise UserCodeError(RANDOM)
    if isinstance(function, type):
        return _construct(flow, function, arguments, keywords)
    if method := objects.method(function, "__call__"):
        return call(flow, method, arguments, keywords)
    if function is print:
        raise UserCodeError(PRINT)
    if isinstance(function, Symbolic | Value) or not callable(function):
        flow.refuse(f"it cannot call {describe(function)}.", function)
    if isinstance(function, np.ufunc) and is_constant((*arguments, *keywords.values())):
        raise UserCodeError(
            f"it cannot call `{function.__name__}`, which nodes lack, and whose last bits may "
            "depend on the processor. Compute the constant outside the function."
        )
    raise UserCodeError(f"it cannot call `{_name(function)}`. docs/python.md lists what it can.")


def _is_foldable(function: Any) -> bool:
    """Whether a function is known to have no effect, and to depend only on its arguments."""
    is_builtin = isinstance(function, types.BuiltinFunctionType)
    return (
        registry.is_foldable(function)
        or isinstance(function, np.ufunc | enum.EnumType)
        or (is_builtin and (function.__module__ == "math" or isinstance(function.__self__, str)))
    )


def _home(function: Any) -> str:
    home = getattr(function, "__module__", None)
    return (
        home if isinstance(home, str) else type(getattr(function, "__self__", function)).__module__
    )


def _is_library(function: Any) -> bool:
    return has_own_code(function) and _home(function).startswith("stratus.model.compiler.")


def _is_random(function: Any) -> bool:
    is_own = has_own_code(getattr(function, "__func__", function))
    return not is_own and "random" in _home(function).replace("_random", "random").split(".")


def _name(function: Any) -> str:
    if isinstance(function, Closure):
        return function.code.co_name
    function = getattr(function, "function", function)
    name = getattr(function, "__name__", type(function).__name__)
    is_bare = has_own_code(function) or _home(function) == "builtins"
    return name if is_bare else f"{_home(function).split('._')[0]}.{name}"


def _call_intrinsic(
    flow: ModelFlow, function: Any, arguments: Any, keywords: dict[str, Any]
) -> Any:
    """Calls an intrinsic. It is never given a `Choice`, unless it is marked as taking one."""
    values = [*arguments, *keywords.values()]
    choices = (n for n, value in enumerate(values) if isinstance(value, Choice))
    if (number := next(choices, None)) is not None and not hasattr(function, "takes_choices"):

        def with_option(option: Any) -> Any:
            values[number], count = option, len(arguments)
            named = dict(zip(keywords, values[count:], strict=True))
            return _call_intrinsic(flow, function, values[:count], named)

        return flow.cases(values[number], with_option)
    try:
        _signature(getattr(function, "__func__", function)).bind(
            *[None] * inspect.ismethod(function), flow, *arguments, **keywords
        )
    except TypeError:
        raise _ArgumentError from None
    return function(flow, *arguments, **keywords)


_signature = functools.lru_cache(maxsize=512)(inspect.signature)


def _construct(flow: ModelFlow, cls: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
    if issubclass(cls, BaseException):
        texts = [it if isinstance(it, str) else getattr(it, "text", "{...}") for it in arguments]
        return Message(": ".join([cls.__name__, *texts]), cls)
    if issubclass(cls, enum.Enum) and len(arguments) == 1:
        return flow.invoke(containers.member_with_value, tuple(cls), *arguments)
    if issubclass(cls, tuple) and cls.__init__ is object.__init__:
        if not _home(cls.__new__).startswith("namedtuple_"):
            raise UserCodeError(f"it cannot make a `{cls.__name__}`, which has its own `__new__`.")
        return tuple.__new__(cls, _bind(flow, cls.__new__, (cls, *arguments), keywords)[1:])
    if not objects.is_plain_dataclass(cls):
        if not has_own_code(cls.__init__):
            raise UserCodeError(f"it cannot call `{_name(cls)}`. docs/python.md lists what it can.")
        raise UserCodeError(
            f"it cannot call `{cls.__name__}`. The only classes that a model can call are "
            "namedtuples, and dataclasses with no `__init__`, `__post_init__`, `__setattr__`, "
            "`default_factory`, or field that is a property or a descriptor."
        )
    values = _bind(flow, cls.__init__, (None, *arguments), keywords)[1:]
    # An `InitVar` is an argument, but not a field.
    given = dict(zip(cls.__init__.__code__.co_varnames[1:], values, strict=False))
    names = tuple(name for name in given if name in [it.name for it in dataclasses.fields(cls)])
    return Instance(cls, names, tuple(given[name] for name in names))


def _parts(function: Any) -> _Parts:
    if isinstance(function, Closure):
        return _Parts(function.code, function.globals, function.cells)
    return _Parts(function.__code__, function.__globals__, function.__closure__ or ())


def _bind(flow: ModelFlow, function: Any, arguments: Any, keywords: dict[str, Any]) -> list[Any]:
    """The first values of a function's parameters, in the order of its variables."""
    code = _parts(function).code
    if isinstance(function, Closure):
        defaults, keyword_defaults = flow.read(function.state)
    else:
        defaults = [
            objects.from_outside(flow, it, "a default") for it in function.__defaults__ or ()
        ]
        keyword_defaults = function.__kwdefaults__ or {}
    count = code.co_argcount
    names = code.co_varnames[: count + code.co_kwonlyargcount]
    given, extra = dict(zip(names[:count], arguments, strict=False)), []
    for name, value in keywords.items():
        if name not in names[code.co_posonlyargcount :]:
            extra.append((name, value))
        elif name in given:
            raise _ArgumentError(f"is given `{name}` twice")
        else:
            given[name] = value
    with_defaults = zip(names[:count][::-1], defaults[::-1], strict=False)
    given = dict(with_defaults) | dict(keyword_defaults) | given
    if missing := [name for name in names if name not in given]:
        raise _ArgumentError(f"is not given `{missing[0]}`")
    values = [given[name] for name in names]
    if code.co_flags & inspect.CO_VARARGS:
        values.append(tuple(arguments[count:]))
    elif len(arguments) > count:
        raise _ArgumentError(f"takes {count} arguments, not {len(arguments)}")
    if code.co_flags & inspect.CO_VARKEYWORDS:
        values.append(flow.invoke(containers.make_dict, tuple(extra)))
    elif extra:
        raise _ArgumentError(f"has no parameter `{extra[0][0]}`")
    return values


def _call_code(flow: ModelFlow, function: Any, values: list[Any]) -> Any:
    code, globals, _ = _parts(function)
    if code.co_flags & inspect.CO_GENERATOR:
        return _make_generator(flow, function, tuple(values))
    is_active = any(frame.code is code for frame in flow.frame.callers())
    # In Python 3.11 a comprehension is a function too, but it cannot call itself.
    if is_active and not registry.is_library(code, globals) and "comp>" not in code.co_name:
        return recursion.call(flow, function, tuple(values))
    return inline(flow, function, values)


def _make_generator(flow: ModelFlow, function: Any, values: tuple[Any, ...]) -> Any:
    place = flow.place("generator")
    is_pure = _is_library(function) and _is_immutable(values)
    state = flow.declare(place, values)
    generator = Generator(flow.clock(), state, function, place if is_pure else None)
    if is_pure and place in flow.hints.resumed:
        return flow.invoke(
            builtins.Cursor, flow.invoke(tuple, generator), lists.new_list(flow, [0])
        )
    return generator


def _is_immutable(value: Any) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_immutable, value))
    return number_type(value) is not None or python_type(value) is range


def inline(
    flow: ModelFlow, function: Any, values: Any, on_yield: Callable[[Any], None] | None = None
) -> Any:
    """Generates a function's code at the current place."""
    code, globals, cells = _parts(function)
    if flow.frame.depth > MAX_DEPTH or flow.size > MAX_SIZE:
        raise UserCodeError(
            "it is too large once its calls are inlined, or a generator calls itself."
        )
    flow.note_code(code, globals)
    if on_yield:
        return Interpreter(flow, code, globals, on_yield).run(list(values), cells)
    since, point = flow.clock(), flow.checkpoint()
    while True:
        try:
            return Interpreter(flow, code, globals).run(list(values), cells)
        except Retry as retry:
            if retry.since < since:
                raise
            flow.roll_back(point)
