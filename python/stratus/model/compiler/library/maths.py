"""Functions of numbers: the rest of `math`, complex numbers, and NumPy's functions by element."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from stratus.model.compiler import registry
from stratus.model.compiler.arrays import index_of
from stratus.model.compiler.elementwise import map_items
from stratus.model.compiler.functions import (
    fail_for_an_array,
    fma,
    hypot_of_two,
    is_numpys_boolean,
    logarithm,
    origin,
    promote,
    rint,
    round_to_integer,
    with_sign_of,
)
from stratus.model.compiler.library.primitives import ABSENT, is_number, refuse
from stratus.model.compiler.registry import implements, methods_of
from stratus.model.compiler.values import NUMPY_DTYPES

#: Each is exact.
POWERS_OF_TEN = tuple(float(10**digits) for digits in range(23))


@implements(divmod)
def divide_with_remainder(a, b, /):
    return a // b, a % b


@implements(round)
def round_number(number, ndigits=None):
    if is_numpys_boolean(number):
        raise TypeError("NumPy's booleans cannot be rounded")
    if ndigits is None:
        return round_to_integer(number)
    fail_for_an_array(number)
    if origin(number) == "NUMPY":
        return np.round(number, ndigits)
    if origin(number) == "EITHER":
        refuse("Python and NumPy round to digits differently. Write `round(float(x), 2)`.")
    if not 0 <= index_of(ndigits) < len(POWERS_OF_TEN):
        raise ValueError("`round` takes from 0 to 22 digits here")
    if np.asarray(number).dtype.kind != "f":
        return +number
    scale = POWERS_OF_TEN[ndigits]
    scaled = number * scale
    if not abs(scaled) < 2.0**53:
        return number
    whole, error = rint(scaled), fma(number, scale, -scaled)
    # Python rounds the exact value, so a tie that only the product's rounding made is no tie.
    if abs(scaled - whole) == 0.5 and error != 0:
        whole = with_sign_of(rint(scaled + with_sign_of(0.5, error)), 1.0 if scaled > 0 else -1.0)
    return whole / scale


@implements(math.log)
def log(number, base=ABSENT, /):
    return logarithm(number) if base is ABSENT else logarithm(number) / logarithm(base)


@implements(math.hypot)
def hypot(*sides):
    if len(sides) == 2:
        return hypot_of_two(*sides)
    return _length(sides)


def _length(sides):
    squares = 0.0
    for side in sides:
        squares += float(side) * float(side)
    if 1e-280 < squares < 1e280:
        return math.sqrt(squares)
    length = 0.0
    for side in sides:
        length = hypot_of_two(length, side)
    return length


@implements(math.dist)
def dist(p, q, /):
    return _length([float(a) - float(b) for a, b in zip(p, q, strict=True)])


@implements(math.degrees)
def degrees(angle, /):
    return float(angle) * (180 / math.pi)


@implements(math.radians)
def radians(angle, /):
    return float(angle) * (math.pi / 180)


@implements(math.modf)
def modf(number, /):
    whole = float(np.trunc(float(number)))
    return with_sign_of(0.0 if math.isinf(number) else float(number) - whole, number), whole


@implements(math.isclose)
def isclose(a, b, *, rel_tol=1e-9, abs_tol=0.0):
    a, b = float(a), float(b)
    if a == b or math.isinf(a) or math.isinf(b):
        return a == b
    difference = abs(b - a)
    return bool(
        difference <= abs(rel_tol * b) or difference <= abs(rel_tol * a) or difference <= abs_tol
    )


@implements(math.gcd)
def gcd(*numbers):
    result = 0
    for number in numbers:
        other = abs(index_of(number))
        while other:
            result, other = other, result % other
    return result


@implements(math.factorial)
def factorial(number, /):
    if not 0 <= index_of(number) <= 20:
        raise ValueError("a factorial needs a number from 0 to 20 here")
    return math.prod(range(2, number + 1))


@implements(math.comb)
def comb(n, k, /):
    if not 0 <= index_of(n) <= 60 or index_of(k) < 0:
        raise ValueError("`comb` needs a count from 0 to 60 here, and no negative number")
    result = 1
    for taken in range(min(k, n + 1)):
        result = result * (n - taken) // (taken + 1)
    return result


def _require_numpys(number):
    if origin(number) == "PYTHON":
        raise AttributeError("only NumPy's numbers have this method")


@methods_of(bool, int, float, *(np.dtype(dtype).type for dtype in NUMPY_DTYPES))
class NumberMethods:
    def is_integer(self):
        return math.isfinite(self) and math.fmod(self, 1) == 0

    def item(self):
        kind = self.dtype.kind
        return float(self) if kind == "f" else bool(self) if kind == "b" else int(self)

    def astype(self, dtype):
        _require_numpys(self)
        return np.array(self, np.dtype(dtype))

    def clip(self, min=None, max=None):
        _require_numpys(self)
        return np.clip(self, min, max)

    @property
    def real(self):
        return self


@dataclass(frozen=True, eq=False)
class Complex:
    """It follows CPython's formulas, in which a real operand is first made complex."""

    stands_for = complex
    real: Any
    imag: Any

    def __add__(self, other):
        other = complex(other)
        return Complex(self.real + other.real, self.imag + other.imag)

    def __sub__(self, other):
        other = complex(other)
        return Complex(self.real - other.real, self.imag - other.imag)

    def __mul__(self, other):
        a, b = self, complex(other)
        return Complex(a.real * b.real - a.imag * b.imag, a.real * b.imag + a.imag * b.real)

    def __truediv__(self, other):
        a, b = self, complex(other)
        if abs(b.real) >= abs(b.imag):
            ratio = b.imag / b.real
            scale = b.real + b.imag * ratio
            return Complex((a.real + a.imag * ratio) / scale, (a.imag - a.real * ratio) / scale)
        ratio = b.real / b.imag
        scale = b.real * ratio + b.imag
        return Complex((a.real * ratio + a.imag) / scale, (a.imag * ratio - a.real) / scale)

    def __pow__(self, exponent):
        if not 0 <= index_of(exponent) <= 100:
            raise ValueError("the power of a complex number must be from 0 to 100 here")
        result, factor = Complex(1.0, 0.0), self
        while exponent:
            if exponent & 1:
                result = result * factor
            factor, exponent = factor * factor, exponent >> 1
        if math.isinf(result.real) or math.isinf(result.imag):
            raise OverflowError("complex exponentiation")
        return result

    __radd__, __rmul__ = __add__, __mul__

    def __rsub__(self, other):
        return complex(other) - self

    def __rtruediv__(self, other):
        return complex(other) / self

    def __neg__(self):
        return Complex(-self.real, -self.imag)

    def __pos__(self):
        return self

    def __abs__(self):
        return hypot_of_two(self.real, self.imag)

    def __eq__(self, other):
        other = complex(other)
        return self.real == other.real and self.imag == other.imag

    def __bool__(self):
        return self.real != 0 or self.imag != 0

    def conjugate(self):
        return Complex(self.real, -self.imag)


@implements(complex)
def make_complex(real=0.0, imag=ABSENT):
    if imag is ABSENT and isinstance(real, complex):
        return real
    return Complex(float(real), 0.0 if imag is ABSENT else float(imag))


def _larger(a, b):
    a, b = promote(a, b)
    return a if a > b or a != a else b


def _smaller(a, b):
    a, b = promote(a, b)
    return a if a < b or a != a else b


@implements(np.maximum)
def maximum(a, b, /):
    return map_items(_larger, a, b)


@implements(np.minimum)
def minimum(a, b, /):
    return map_items(_smaller, a, b)


@implements(np.fmax)
def fmax(a, b, /):
    return map_items(lambda x, y: _larger(*_without_nan(x, y)), a, b)


@implements(np.fmin)
def fmin(a, b, /):
    return map_items(lambda x, y: _smaller(*_without_nan(x, y)), a, b)


def _without_nan(a, b):
    a, b = promote(a, b)
    return (b if a != a else a), (a if b != b else b)


@implements(np.clip)
def clip(a, /, a_min=ABSENT, a_max=ABSENT, *, min=None, max=None):
    if (a_min is ABSENT) != (a_max is ABSENT):
        raise TypeError("`clip` needs both bounds, though one may be None")
    return clipped(a, min if a_min is ABSENT else a_min, max if a_max is ABSENT else a_max)


def _is_single(a):
    return np.asarray(a).dtype == np.float32


def _clip(number, low, high):
    return _smaller(high, _larger(low, number))


def _check_bounds_of_booleans(low, high):
    if low is None and high is None:
        raise TypeError("booleans need a bound to be clipped")
    if low is not None and high is not None:
        # This fails if one bound does not fit the other's type, in which NumPy would compute.
        np.maximum(low, high)


def clipped(a, low, high):
    if np.asarray(a).dtype == np.bool_:
        _check_bounds_of_booleans(low, high)
    if low is not None and high is not None:
        if _is_single(a) or _is_single(low) or _is_single(high):
            # All three decide the type, so a Python float is rounded to float32.
            return map_items(lambda *items: _clip(*promote(*items)), np.array(a), low, high)
        return np.minimum(high, np.maximum(low, np.array(a)))
    result = np.array(a) if low is None else np.maximum(np.array(a), low)
    return result if high is None else np.minimum(result, high)


def _choose(condition, a, b):
    a, b = promote(a, b)
    return a if condition else b


@implements(np.where, fold=False)
def where(condition, a=ABSENT, b=ABSENT, /):
    if a is ABSENT:
        return np.nonzero(condition)
    return map_items(_choose, condition, a, b)


def _sign(number):
    if is_numpys_boolean(promote(number)[0]):
        raise TypeError("a boolean has no sign")
    number, one, zero = promote(number, 1, 0)
    return one if number > 0 else -one if number < 0 else zero if number == 0 else number


@implements(np.sign)
def sign(a, /):
    return map_items(_sign, a)


def _heaviside(number, at_zero):
    number, at_zero = np.float64(number), np.float64(at_zero)
    return at_zero if number == 0 else number if number != number else np.float64(number > 0)


@implements(np.heaviside)
def heaviside(a, at_zero, /):
    if _is_single(at_zero) and is_number(a) and origin(a) != "NUMPY":
        return np.float32(map_items(_heaviside, promote(a, np.float32(0))[0], at_zero))
    if is_number(a) and origin(a) != "NUMPY" and np.asarray(a).dtype.kind != "f":
        # An integer of Python's takes the other argument's type.
        narrow = np.asarray(at_zero).dtype.itemsize < 4
        if narrow and (not is_number(at_zero) or origin(at_zero) != "PYTHON"):
            _wide(at_zero)
    return map_items(_heaviside, _wide(a), at_zero)


@implements(np.square)
def square(a, /):
    return np.power(a, 2)


def _wide(a):
    """The argument of a function that is offered only in float64."""
    if np.asarray(a).dtype.itemsize < 8:
        refuse("this is not supported for narrow numbers. Use `float(...)` or `.astype(float)`.")
    return np.multiply(a, 1.0)


@implements(np.degrees, np.rad2deg)
def to_degrees(a, /):
    return _wide(a) * (180 / math.pi)


@implements(np.radians, np.deg2rad)
def to_radians(a, /):
    return _wide(a) * (math.pi / 180)


@implements(np.sinc)
def sinc(a, /):
    angle = math.pi * _wide(a)
    return np.where(angle == 0, 1.0, np.sin(angle) / angle)


@implements(np.round, np.around)
def round_to_decimals(a, /, decimals=0):
    if np.asarray(a).dtype.kind == "b":
        refuse("NumPy rounds booleans to float16, which is not supported. Use `float(...)`.")
    if np.asarray(a).dtype.kind != "f":
        if decimals < 0:
            raise ValueError("an integer cannot be rounded to tens here")
        return np.add(a, 0)
    scale = POWERS_OF_TEN[abs(decimals)]
    return (
        np.rint(np.multiply(a, scale)) / scale
        if decimals >= 0
        else np.rint(np.divide(a, scale)) * scale
    )


@implements(np.logical_and)
def logical_and(a, b, /):
    return map_items(lambda x, y: np.bool_(x) & np.bool_(y), a, b)


@implements(np.logical_or)
def logical_or(a, b, /):
    return map_items(lambda x, y: np.bool_(x) | np.bool_(y), a, b)


@implements(np.logical_xor)
def logical_xor(a, b, /):
    return map_items(lambda x, y: np.bool_(x) ^ np.bool_(y), a, b)


@implements(np.logical_not)
def logical_not(a, /):
    return map_items(lambda x: ~np.bool_(x), a)


@implements(np.isclose)
def is_close(a, b, rtol=1e-5, atol=1e-8):
    if np.asarray(b).dtype.kind != "f":
        b = b * 1.0 if is_number(b) else np.multiply(b, 1.0)
    near = np.abs(np.subtract(a, b)) <= atol + rtol * (abs(b) if is_number(b) else np.abs(b))
    return near & np.isfinite(b) | np.equal(a, b)


@implements(np.allclose)
def all_close(a, b, rtol=1e-5, atol=1e-8):
    return bool(np.all(np.isclose(a, b, rtol, atol)))


@implements(np.nan_to_num)
def nan_to_num(a, /, *, nan=0.0, posinf=None, neginf=None):
    if np.asarray(a).dtype.kind != "f":
        return np.array(a)
    largest = 1.7976931348623157e308
    made = np.where(np.isnan(a), nan, np.clip(_wide(a), -largest, largest))
    made = made if posinf is None else np.where(np.equal(a, math.inf), posinf, made)
    return made if neginf is None else np.where(np.equal(a, -math.inf), neginf, made)


def expit(a, /):
    return 1 / (1 + np.exp(-_wide(a)))


registry.OPTIONAL["scipy.special", "expit"] = expit
