"""Attributes and methods, and the objects that a model takes from outside."""

import collections
import dataclasses
import functools
import inspect
import types
from typing import Any

import numpy as np

from stratus.model.compiler import arrays, parameters, registry
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import Value
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.registry import Intrinsic, intrinsic
from stratus.model.compiler.values import (
    Array,
    Choice,
    Instance,
    Mark,
    MaskedTable,
    Method,
    Origin,
    Record,
    Scalar,
    Symbolic,
    describe,
    is_constant,
    number_type,
    python_type,
)

_MISSING: Any = object()
_TUPLE_FIELD = type(vars(collections.namedtuple("Pair", "a b"))["a"])


class View(Symbolic):
    """An object that a node gives to the model, such as `obs`."""

    label: str

    def names(self) -> list[str]:
        raise NotImplementedError

    def get(self, flow: ModelFlow, name: str) -> Any:
        """The attribute with one of the `names`."""
        raise NotImplementedError

    def set(self, flow: ModelFlow, name: str, value: Any) -> None:
        raise UserCodeError(_read_only(name))

    def item(self, flow: ModelFlow, index: Any) -> Any:
        raise UserCodeError(f"a field is an attribute, as in `{self.label}.t`, and not a key.")

    def call(self, flow: ModelFlow, /, *arguments: Any, **keywords: Any) -> Any:
        raise UserCodeError(f"it cannot call `{self.label}`.")


class StateCell:
    """The class of `state[k, j, i]`."""


def widened_copy(flow: ModelFlow, field: Any) -> Any:
    """What the model gets for a field that it cannot change. A vector is copied at each use."""
    is_vector = isinstance(field, Array)
    return arrays.array(flow, field, np.dtype(field.dtype.kind + "8")) if is_vector else field


def _read_only(name: str) -> str:
    return f"`{name}` can only be read here. Only `aggregate` writes, to its `cell`."


def from_outside(flow: ModelFlow, value: Any, label: str) -> Any:
    """Checks a value that the model reads from a global, a closure or an attribute."""
    if not isinstance(value, np.ndarray):
        return value
    # netCDF4 gives a masked array even if nothing is masked.
    if isinstance(value, np.ma.MaskedArray) and not np.ma.is_masked(value):
        return value.data.view(MaskedTable) if value.ndim else _only_item(flow, value.data)
    if type(value) not in (np.ndarray, np.memmap, np.recarray, MaskedTable):
        raise UserCodeError(
            f"it uses `{label}`, a {type(value).__name__}, which compiled code would take for a "
            "plain array. Make it one, for example with `.filled(...)`."
        )
    return value if value.ndim else _only_item(flow, value)


def _only_item(flow: ModelFlow, array: np.ndarray) -> Any:
    """A constant array of no dimensions is held as its number."""
    number = array[()]
    flow.aliases.note_constant(number)
    return number


def unwrap(function: Any) -> Any:
    """The function inside `numba.njit` or `functools.cache`. Any other value is returned."""
    if isinstance(function, functools._lru_cache_wrapper):
        return function.__wrapped__
    if not type(function).__module__.startswith("numba.") or not hasattr(function, "py_func"):
        return function
    declared = [] if function._can_compile else function.nopython_signatures
    if any(str(kind) != "float64" for it in declared for kind in (it.return_type, *it.args)):
        raise UserCodeError(f"`{function.__name__}` cannot keep a Numba signature. Remove it.")
    return function.py_func


def is_plain_dataclass(cls: Any) -> bool:
    """Whether making an instance does nothing but store the arguments."""
    constructor = getattr(cls.__init__, "__code__", None)
    return (
        dataclasses.is_dataclass(cls)
        and constructor is not None
        and constructor.co_qualname.startswith("__create_fn__")
        and not hasattr(cls, "__post_init__")
        and all(it.init and not callable(it.default_factory) for it in dataclasses.fields(cls))
        and not _intercepts(cls, [it.name for it in dataclasses.fields(cls)])
    )


def _intercepts(cls: Any, names: list[str]) -> bool:
    """Whether a class runs code of its own to make an instance, or to store or read some fields."""
    specials = [cls.__new__, cls.__setattr__, cls.__getattribute__, type(cls).__call__]
    codes = [it.__code__ for it in specials if inspect.isfunction(it)]
    members = [inspect.getattr_static(cls, name, None) for name in names]
    return any(not code.co_qualname.startswith("__create_fn__") for code in codes) or any(
        inspect.isdatadescriptor(it) and not inspect.ismemberdescriptor(it) for it in members
    )


def _class_attribute(value: Any, name: str) -> Any:
    """What a value's class has under a name, as far as the compiler can use it."""
    for cls in (value.cls if isinstance(value, Instance) else python_type(value)).__mro__:
        if cls in registry.METHODS:
            owners = registry.METHODS[cls].__mro__[:-1]
            return next((vars(it)[name] for it in owners if name in vars(it)), _MISSING)
        if name in vars(cls):
            return vars(cls)[name]
    return _MISSING


def _is_compilable(function: Any) -> bool:
    has_replacement = isinstance(function, Intrinsic) or registry.replacement_for(function)
    return bool(has_replacement) or registry.has_own_code(function)


def method(value: Any, name: str) -> Any:
    """A bound method that can be compiled, or `None`."""
    if isinstance(value, View):
        return Intrinsic(value.call) if name == "__call__" else None
    found = _class_attribute(value, name)
    return Method(found, value) if _is_compilable(found) else None


def overrides(value: Any, name: str) -> bool:
    """Whether a class of the user's own gives a value this method."""
    if isinstance(value, Value | Scalar):
        return False
    found = _class_attribute(value, name)
    if getattr(found, "__module__", None) == "functools" and registry.replacement_for(found):
        return True
    return registry.has_own_code(found) and not registry.is_library(
        found.__code__, found.__globals__
    )


def attribute(flow: ModelFlow, value: Any, name: str, default: Any = _MISSING) -> Any:
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: attribute(flow, option, name, default))
    if flow.may_be_array(value) and _tells_an_array(value, name, default):
        flow.refuse_for_an_array(value, "this may be an array. Use `isinstance`.")
    if isinstance(value, View):
        found = value.get(flow, name) if name in value.names() else _MISSING
    elif is_constant(value):
        found = _of_constant(flow, value, name)
    else:
        found = _of_symbolic(flow, value, name)
        if default is not _MISSING and not _is_in_python(flow, value, name, found):
            return default
    if isinstance(found, Method) and number_type(value):
        if default is not _MISSING and not hasattr(python_type(value), name):
            return default
        _check_method_of_number(flow, value, name)
    if found is _MISSING and default is _MISSING:
        flow.refuse(_explain_missing(flow, value, name), value)
    return default if found is _MISSING else found


def _tells_an_array(number: Any, name: str, default: Any) -> bool:
    """Whether an attribute, or the lack of it, tells a number from an array of no dimensions."""
    differs = hasattr(np.ndarray, name) != hasattr(python_type(number), name)
    return name == "__class__" or (differs and default is not _MISSING)


def _check_method_of_number(flow: ModelFlow, number: Any, name: str) -> None:
    """The library has one set of methods for all numbers, and each class has only some."""
    is_scalar = isinstance(number, Scalar)
    cls = np.ndarray if flow.is_array(number) else python_type(number)
    if hasattr(cls, name):
        if is_scalar and not hasattr(np.ndarray, name):
            flow.refuse_for_an_array(number, f"an array has no `{name}`. Use `float` first.")
    elif is_scalar and number.type.origin is Origin.EITHER:
        advice = "Wrap it in `np.float64(...)` or `np.int64(...)`."
        raise UserCodeError(f"this may be a number of Python's, which has no `{name}`. {advice}")
    else:
        flow.fail(f"AttributeError: a number of the class `{cls.__name__}` has no `{name}`")


def _is_in_python(flow: ModelFlow, value: Any, name: str, found: Any) -> bool:
    """Whether a value has an attribute in Python. Refuses one that only the compiler lacks."""
    cls, type = python_type(value), number_type(value)
    fields = value.dtype.names or () if isinstance(value, Array | Record) else ()
    if isinstance(value, Instance) and cls is value.cls:
        fields = value.names
    classes = [cls]
    if type is not None:
        classes += [int] * (type.may_be_integer or type.may_be_empty)
        classes += [np.dtype(type.dtype).type] * (type.origin is Origin.EITHER)
    answers = {any(name in vars(base) for base in it.__mro__) for it in classes}
    exists = name in fields or True in answers
    if len(answers) > 1 or (found is _MISSING and (exists or hasattr(cls, "__getattr__"))):
        raise UserCodeError(f"`.{name}` of {describe(value)} is not supported.")
    return exists


def _of_constant(flow: ModelFlow, value: Any, name: str) -> Any:
    if isinstance(value, tuple) and name == "_replace" and hasattr(value, "_fields"):
        return _of_symbolic(flow, value, name)
    if value is flow.parameters and name in flow.variable_parameters:
        return parameters.load(flow, flow.variable_parameters, name)
    if type(value) is dict and name == "get":
        return Method(Intrinsic(_get_from_dict), value)
    stand_in = flow.stand_in(value) if isinstance(value, dict | set | frozenset | range) else value
    is_own = isinstance(value, type) or name in getattr(value, "__dict__", ())
    if not is_own and (bound := method(stand_in, name)):
        return bound
    _note_attribute(flow, value, name)
    try:
        return from_outside(flow, getattr(value, name), name)
    except AttributeError:
        return _MISSING


def _note_attribute(flow: ModelFlow, value: Any, name: str) -> None:
    """The record has the parameters and the contents of plain data already."""
    if value is flow.parameters:
        if name not in vars(value):
            flow.outside.give_up()
    elif type(value) not in (np.ndarray, tuple, list, dict, str) and not isinstance(
        value, np.dtype
    ):
        flow.outside.note(_attribute_if_any, value, name)


def _attribute_if_any(value: Any, name: str) -> tuple[Any, ...]:
    found = getattr(value, name, _MISSING)
    return () if found is _MISSING else (found,)


def _get_from_dict(flow: ModelFlow, mapping: Any, key: Any, default: Any = None, /) -> Any:
    """A constant key needs no search."""
    if is_constant(key):
        try:
            found = mapping.get(flow.as_in_python(key), default)
        except TypeError as error:
            flow.fail(f"TypeError: {error}")
        return from_outside(flow, found, "an item")
    return flow.invoke(method(flow.stand_in(mapping), "get"), key, default)


def _of_symbolic(flow: ModelFlow, value: Any, name: str) -> Any:
    if isinstance(value, Instance) and name in value.names:
        found = value.values[value.names.index(name)]
        return widened_copy(flow, found) if value.cls is StateCell else found
    if isinstance(value, tuple) and inspect.isfunction(type(value).__getattribute__):
        raise UserCodeError(f"it cannot use {describe(value)}, which has a `__getattribute__`.")
    if isinstance(value, tuple) and isinstance(_class_attribute(value, name), _TUPLE_FIELD):
        return _class_attribute(value, name).__get__(value)
    if isinstance(value, Array | Record) and name in (value.dtype.names or ()):
        if hasattr(np.recarray if isinstance(value, Array) else np.record, name):
            raise UserCodeError(f'NumPy has a `{name}` of its own. Write `["{name}"]`.')
        return arrays.field(flow, value, name)
    if isinstance(value, Array) and name in ("shape", "ndim", "dtype"):
        if name == "dtype" and not registry.is_library(flow.frame.code, flow.frame.globals):
            arrays.check_dtype_is_known(flow, value)
            if Mark.MAY_BE_BOOLEAN in value.marks:
                raise UserCodeError("this array holds booleans on some paths. Give it a `dtype`.")
        return getattr(value, name)
    if isinstance(value, Scalar) and value.type.origin is Origin.NUMPY:
        like_an_array = {"shape": (), "ndim": 0, "size": 1, "dtype": np.dtype(value.type.dtype)}
        if name in like_an_array:
            return like_an_array[name]
    if name == "__class__":
        return python_type(value)
    found = _class_attribute(value, name)
    if name == "_replace" and found is not _MISSING and not overrides(value, name):
        found = registry.METHODS[tuple].replace_fields
    if isinstance(found, property):
        return flow.invoke(found.fget, value)
    if isinstance(found, staticmethod | classmethod):
        return found.__get__(None, python_type(value))
    if _is_compilable(found):
        return Method(found, value)
    return _MISSING if hasattr(found, "__get__") else found


def _explain_missing(flow: ModelFlow, value: Any, name: str) -> str:
    label, names = describe(value), []
    if isinstance(value, View):
        names = value.names()
    elif isinstance(value, Instance) and value.cls is StateCell:
        label, names = "a cell", list(value.names)
    elif value is flow.parameters:
        label, names = "`parameters`", list(vars(value))
    elif isinstance(value, types.ModuleType | type):
        label = f"`{value.__name__}`"
    elif hasattr(python_type(value), name):
        return f"`.{name}` of {label} is not supported. docs/python.md lists what is."
    return f"{label} has no `{name}`." + f" It has: {', '.join(names)}." * bool(names)


def set_attribute(flow: ModelFlow, subject: Any, name: str, value: Any) -> None:
    if isinstance(subject, Choice):
        flow.cases(subject, lambda option: set_attribute(flow, option, name, value))
    elif isinstance(subject, View):
        subject.set(flow, name, value)
    elif isinstance(subject, Record):
        raise UserCodeError("a record can only be read.")
    elif isinstance(subject, Instance) and subject.cls is not StateCell:
        raise UserCodeError(f"`{name}` can only be read. Make a new `{subject.cls.__name__}`.")
    else:
        flow.refuse(_read_only(name), subject)


@intrinsic(getattr, fold=False)
def get_by_name(flow: ModelFlow, value: Any, name: Any, default: Any = _MISSING, /) -> Any:
    if not isinstance(name, str):
        flow.refuse("the name of an attribute must be a constant string.", name)
    return attribute(flow, value, name, default)


@intrinsic(hasattr, fold=False)
def has_by_name(flow: ModelFlow, value: Any, name: Any, /) -> bool:
    if not (is_constant(value) or isinstance(value, View | Instance)):
        raise UserCodeError(f"`hasattr` does not work on {describe(value)}.")
    return get_by_name(flow, value, name, View) is not View


@intrinsic(setattr, fold=False)
def set_by_name(flow: ModelFlow, subject: Any, name: Any, value: Any, /) -> None:
    if not isinstance(name, str):
        flow.refuse("the name of an attribute must be a constant string.", name)
    set_attribute(flow, subject, name, value)
