"""The contract with the host, which `crates/kernel/src/wasm/abi.rs` describes."""

from enum import IntEnum

#: A module says in a custom section which version of this contract it was compiled for.
VERSION = 4
#: The last version in which a spread calls its windows for every cell within the model's reach.
WHOLE_WINDOW_VERSION = 3
#: The oldest version that nodes run. Its aggregate works in the grid's own indices, with the end of
#: its cells in `EXTENT`, and its parameters and its reach are constants.
ABSOLUTE_VERSION = 2
VERSION_SECTION = b"stratus"


class Slot(IntEnum):
    """The frame's 64-bit words. A slot that names a cell is the first of three."""

    PROGRESS = 0
    ITERATION = 1
    SHAPE = 2
    FIRST_INDEX = 5
    LAST_INDEX = 8
    REGION_LOW = 11
    REGION_HIGH = 14
    FIRST = 17
    EXTENT = 20
    COUNT = 23
    ITEMS = 24
    OUTPUT = 25
    LOG_LIMIT = 26
    ARENA = 27
    ARENA_END = 28
    WINDOW_ROW_BYTES = 29
    PLANES = 30 + 128
    LOG = PLANES + 129
    SUBSTEP = LOG + 1
    SEED = LOG + 2
    REACH = LOG + 3
    STATISTICS = LOG + 8


class Record(IntEnum):
    """The kinds of record in a trigger's log."""

    POINT = 0
    SPREAD = 1
    STATISTICS = 2
    BOX = 3
    VECTORS = 4
    SCALARS = 5


class Fault(IntEnum):
    """What `fail` reports."""

    RAISED = 0
    EMITTED_TOO_FAR = 1
    READ_TOO_FAR = 2


class Matrices(IntEnum):
    """What `linear_algebra` computes."""

    MULTIPLY = 0
    SOLVE = 1
    CHOLESKY = 2
    EIGH = 3
    SOLVE_ROOT = 4
    MULTIPLY_TRANSPOSED = 5


#: What it returns if a matrix is singular or the like, and if a matrix is too large.
NO_SOLUTION, TOO_LARGE = 1, 2
#: The most rows that it decomposes. It checks this too, for a size that only the run shows.
MAX_ROWS = dict.fromkeys([Matrices.SOLVE, Matrices.CHOLESKY, Matrices.EIGH], 512)
MAX_ROWS[Matrices.SOLVE_ROOT] = 1024

#: The bits of a `Min` or `Max` field that was left out. A sum uses zero.
ABSENT = 0x7FF8_5354_5241_5455

#: Unused words on each side of a box's values.
BOX_PADDING_WORDS = 7
#: The limit for all the boxes that one loop fills.
MAX_BOXES_BYTES = 1 << 20

#: The host's stack is 256 KiB. Half is for the exported function, and half for recursion.
MAX_FRAME_BYTES = 120 << 10

MAX_MODULE_BYTES = 8 << 20

#: An item starts with the y and x at which the region sees its nearest cell.
ITEM_HEADER_BYTES = 8
