"""Finds and damages the records of blocks in the folder of a stopped node."""

import collections
import struct

PAGE_BYTES, HEADER_BYTES = 4096, 63


def payloads_of(nodes, iteration):
    """Where the payloads of a commit begin, by block and by node."""
    found = collections.defaultdict(lambda: collections.defaultdict(list))
    for node in nodes:
        data = (node.dir / "records").read_bytes()
        secret = data[28:44]
        for at in range(3 * PAGE_BYTES, len(data), PAGE_BYTES):
            if not data.startswith(secret, at):
                continue
            name_bytes, label_bytes = struct.unpack_from("<BH", data, at + 28)
            name = data[at + HEADER_BYTES : at + HEADER_BYTES + name_bytes]
            # A block's name is 0, its simulation and number, its iteration, and its coding.
            if name[0] == 0 and name[-2] == iteration:
                found[name[:-2]][node].append(at + HEADER_BYTES + name_bytes + label_bytes)
    return found


def flip(node, offsets):
    assert offsets
    with (node.dir / "records").open("r+b") as file:
        for at in offsets:
            file.seek(at)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1]))
