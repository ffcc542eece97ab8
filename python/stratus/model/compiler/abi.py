"""The contract with the host, which `crates/kernel/src/wasm/abi.rs` describes."""

from enum import IntEnum

#: A module says in a custom section which version of this contract it was compiled for.
VERSION = 2
VERSION_SECTION = b"stratus"


class Slot(IntEnum):
    """The frame's 64-bit words. One that names a cell is the first of three."""

    PROGRESS = 0
    ITERATION = 1
    SHAPE = 2
    FIRST_INDEX = 5
    LAST_INDEX = 8
    REGION_LOW = 11
    REGION_HIGH = 14
    FIRST = 17
    END = 20
    COUNT = 23
    ITEMS = 24
    OUTPUT = 25
    LOG_LIMIT = 26
    ARENA = 27
    ARENA_END = 28
    WINDOW_ROW_BYTES = 29
    PLANES = 30 + 128


class Record(IntEnum):
    """The kinds of record in a trigger's log."""

    POINT = 0
    SPREAD = 1
    STATISTICS = 2
    BOX = 3


class Fault(IntEnum):
    """What `fail` reports."""

    RAISED = 0
    EMITTED_TOO_FAR = 1
    READ_TOO_FAR = 2


#: Stands for a field that was left out, where zero would not do.
ABSENT = 0x7FF8_5354_5241_5455

#: On each side of a box's values.
BOX_PADDING_WORDS = 7
#: For all the boxes that one loop has open.
MOST_BOXES_BYTES = 1 << 20

#: An item starts with the y and x at which the region sees its nearest cell.
ITEM_HEADER_BYTES = 8

_MATH = (
    "acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1 fmax fmin "
    "fmod hypot ldexp lgamma log log10 log1p log2 nextafter pow round sin sinh sqrt tan tanh tgamma"
)

#: The functions that a module may import.
OFFERED = {"fail", "flush", "interpolate", "fma"}
OFFERED |= {name + end for name in _MATH.split() for end in ("", "f")}
