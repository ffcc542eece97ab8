"""Sends the cells of an initial state or an assignment, in the pieces that the cluster lists."""

import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus import buffers
from stratus.bounded_map import bounded_map
from stratus.boxes import Box, hull, scattered, volume, within
from stratus.client.initial import Initial
from stratus.client.transport import Request, Transport
from stratus.client.trust import node_url
from stratus.errors import InvalidError
from stratus.progress import bar

#: Sending a piece waits for the log, and a large cluster has thousands of small pieces. So the
#: client sends as many at once as fit in `LOADING_BYTES`, within these bounds.
LOADING_THREADS = (3, 128)
#: It begins with the first size, and adds a piece for each that is stored within `PROMPT_S`, up to
#: the second. On a slow link, more pieces would only time out.
LOADING_BYTES = (32 << 20, 256 << 20)
PROMPT_S = 0.5

#: A piece as a node lists it.
Piece = dict[str, Any]


class Group(NamedTuple):
    """Adjacent pieces that fill a box. They are read together, as many small reads cost more."""

    box: Box
    pieces: list[Piece]


class Upload(NamedTuple):
    """Groups, and the function that reads their cells."""

    groups: list[Group]
    read: Callable[[Box], np.ndarray]


def check_part(part: tuple[int, int] | None) -> None:
    """Raises unless `part` names a share."""
    if part is not None and not 0 <= part[0] < part[1]:
        raise InvalidError(f"`part` is (i, n) with 0 <= i < n, not {part}.")


def share_of(pieces: list[Piece], part: tuple[int, int] | None) -> list[Piece]:
    """Share `i` of `n`. Adjacent pieces go to the same nodes, so clients load different nodes."""
    index, count = part or (0, 1)
    return pieces[index * len(pieces) // count : (index + 1) * len(pieces) // count]


def box_of(piece: Piece) -> Box:
    return tuple(map(slice, piece["low"], piece["high"]))


def prepared(source: Initial, pieces: Sequence[Piece]) -> Upload:
    """Prepares to send pieces. If `source` has been hashed, they will have the hashed cells."""
    groups: list[Group] = []
    for piece in pieces:
        group = Group(box_of(piece), [piece])
        while groups:
            both = hull([groups[-1].box, group.box])
            if not volume(groups[-1].box) + volume(group.box) == volume(both) <= source.box_cells:
                break
            group = Group(both, groups.pop().pieces + group.pieces)
        groups.append(group)
    return Upload(scattered(groups), source.reader([it.box for it in groups]))


def send_pieces(
    transport: Transport,
    source: Initial,
    upload: Upload,
    route: Callable[[int], str],
    shown: Any,
) -> dict[int, bytes]:
    """Sends many pieces at once, each to a node that is to hold it. Returns answers by index."""
    cells = max((volume(box_of(it)) for group in upload.groups for it in group.pieces), default=1)
    piece_bytes = cells * source.size_bytes // math.prod(source.shape)
    most_bytes = min(max(source.member_bytes // 2, LOADING_BYTES[0]), LOADING_BYTES[1])
    least, most = (
        min(max(size_bytes // piece_bytes, LOADING_THREADS[0]), LOADING_THREADS[1])
        for size_bytes in (LOADING_BYTES[0], most_bytes)
    )
    window = threading.Semaphore(least)

    def cut(group: Group) -> list[tuple[Piece, np.ndarray]]:
        words = upload.read(group.box)[..., None].view("u4")
        return [(it, buffers.flat(words[within(box_of(it), group.box)])) for it in group.pieces]

    def send(job: tuple[Piece, np.ndarray]) -> tuple[int, bytes]:
        piece, words = job
        path, holder = route(piece["index"]), tuple(map(node_url, piece.get("urls", ())))
        request = Request("PUT", path, words.view("u1").data, kind="piece", preferred=holder)
        with window:
            due = time.monotonic() + PROMPT_S
            _, answer = transport.send(request)
        if time.monotonic() < due:
            window.release()
        return piece["index"], answer

    answers = {}
    group_bytes = max(source.box_cells, cells) * piece_bytes // cells
    readers = min(max(most_bytes // (2 * group_bytes), 1), source.threads)
    jobs = itertools.chain.from_iterable(bounded_map(cut, upload.groups, readers, ahead=1))
    for index, answer in bounded_map(send, jobs, most):
        answers[index] = answer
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
    lacking = [piece for piece in share if not piece["loaded"]]
    upload = prepared(initial, lacking)
    if any(piece["loaded"] for piece in pieces):
        # 0.2.0 did not cut pieces from the hashed slabs. If any must be, the hash says nothing of
        # the pieces that it loaded.
        deque(bounded_map(upload.read, (it.box for it in upload.groups), initial.threads), 0)
    doubted = pieces if initial.has_cut_boxes else [] if is_compared else share
    loaded = [piece for piece in doubted if piece["loaded"]]
    with bar(progress, "initial state", len(loaded) + len(lacking), " pieces") as shown:
        for stage in prepared(initial, loaded), upload:
            send_pieces(transport, initial, stage, lambda index: f"{path}/pieces/{index}", shown)
