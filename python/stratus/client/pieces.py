"""Sends the cells of an initial state or an assignment, in the pieces that the cluster lists."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from stratus.client.bounded_map import bounded_map
from stratus.client.initial import Initial
from stratus.client.spool import Box
from stratus.client.transport import Request, Transport
from stratus.errors import InvalidError
from stratus.progress import bar

#: Sending a piece waits for the log, and a large cluster has thousands of small pieces. So the
#: client sends as many at once as fit in `LOADING_BYTES`, within these bounds.
LOADING_THREADS = (8, 128)
LOADING_BYTES = 32 << 20

#: A piece as a node lists it.
Piece = dict[str, Any]
#: The route that takes a piece, the piece's box, and the function that reads its cells.
Upload = tuple[str, Box, Callable[[Box], np.ndarray]]


def check_part(part: tuple[int, int] | None) -> None:
    """Raises unless `part` names a share."""
    if part is not None and not 0 <= part[0] < part[1]:
        raise InvalidError(f"`part` is (i, n) with 0 <= i < n, not {part}.")


def share_of(pieces: list[Piece], part: tuple[int, int] | None) -> list[Piece]:
    """Share `i` of `n`. Adjacent pieces go to the same nodes, so clients load different nodes."""
    index, count = part or (0, 1)
    return pieces[index * len(pieces) // count : (index + 1) * len(pieces) // count]


def uploads(source: Initial, pieces: Sequence[Piece], path: str, query: str = "") -> list[Upload]:
    """Prepares to send pieces. If `source` has been hashed, they will have the hashed cells."""
    boxes = [tuple(map(slice, piece["low"], piece["high"])) for piece in pieces]
    read = source.reader(boxes)
    routes = (f"{path}/pieces/{piece['index']}{query}" for piece in pieces)
    return [(route, box, read) for route, box in zip(routes, boxes, strict=True)]


def send_pieces(
    transport: Transport,
    source: Initial,
    stages: Sequence[Sequence[Upload]],
    label: str,
    progress: bool | None,
) -> list[bytes]:
    """Sends many pieces at once, one stage after another. Returns the answers in order."""
    sizes = [math.prod(it.stop - it.start for it in box) for stage in stages for _, box, _ in stage]
    fitting = LOADING_BYTES * math.prod(source.shape) // (max(sizes, default=1) * source.size_bytes)
    threads = min(max(fitting, LOADING_THREADS[0]), LOADING_THREADS[1])

    def send(upload: Upload) -> bytes:
        route, box, read = upload
        body = read(box).reshape(-1).view("u1").data
        return transport.send(Request("PUT", route, body, kind="piece"))[1]

    answers = []
    with bar(progress, label, len(sizes), " pieces") as shown:
        for stage in stages:
            for answer in bounded_map(send, stage, threads):
                answers.append(answer)
                shown.update()
    return answers


def load(
    transport: Transport,
    path: str,
    initial: Initial,
    part: tuple[int, int] | None,
    is_compared: bool,
    progress: bool | None,
) -> None:
    """Sends the pieces of iteration 0 that the simulation at `path` lacks.

    Unless `initial` was compared in full, the other pieces are sent first. The cluster refuses
    one that differs, so the load cannot end with pieces of two states.
    """
    pieces = transport.json("GET", f"{path}/pieces", kind="pieces")["pieces"]
    share = share_of(pieces, part)
    lacking = uploads(initial, [piece for piece in share if not piece["loaded"]], path)
    # 0.2.0 did not cut pieces from the hashed slabs, so the hash says nothing of its pieces.
    doubted = pieces if initial.has_cut_boxes else [] if is_compared else share
    loaded = uploads(initial, [piece for piece in doubted if piece["loaded"]], path)
    send_pieces(transport, initial, [loaded, lacking], "initial state", progress)
