"""The commit floor: what it costs to keep two flushed copies of the state, with no engine at all.

Every iteration, each process sends its share of the state to the next process in a ring, then
writes its own share and the one it received over preallocated space and flushes. Nothing is
computed or coordinated. The bytes do not compress, so an engine that writes fewer bytes can beat
this figure.

    python -m bench.floor --dir /data/floor --processes 16          # one box
    python -m bench.floor --dir /data/floor --hosts a,b,c --rank 0  # once on each host
"""

import argparse
import json
import multiprocessing
import os
import socket
import tempfile
import threading
import time
from pathlib import Path

STAND_IN_STATE_BYTES = 100 * 360 * 560 * 16
PATIENCE_S = 120


def connect(address):
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection(address, timeout=PATIENCE_S)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def write_at(file, data, offset):
    view = memoryview(data)
    while view:
        written = os.pwrite(file.fileno(), view, offset)
        view, offset = view[written:], offset + written


def receive_into(connection, buffer):
    view = memoryview(buffer)
    while view:
        received = connection.recv_into(view)
        if not received:
            raise ConnectionError("the previous process in the ring went away")
        view = view[received:]


def wait_for_all(rank, incoming, outgoing):
    """A token goes round the ring twice: the first lap finds everyone ready, the second says so."""
    for _ in range(2):
        if rank == 0:
            outgoing.sendall(b".")
        receive_into(incoming, bytearray(1))
        if rank != 0:
            outgoing.sendall(b".")


def ring_member(rank, listener, successor, share, args):
    """Returns the seconds that this member took for all iterations."""
    own, copy = os.urandom(share), bytearray(share)
    with tempfile.TemporaryFile(dir=args.dir) as file:
        for slot in range(4):
            write_at(file, own, slot * share)
        os.fsync(file.fileno())
        outgoing = connect(successor)
        incoming, _ = listener.accept()
        outgoing.settimeout(None)
        wait_for_all(rank, incoming, outgoing)
        start = time.monotonic()
        for iteration in range(args.iterations):
            offset = iteration % 2 * 2 * share
            sender = threading.Thread(target=outgoing.sendall, args=(own,))
            sender.start()
            write_at(file, own, offset)
            receive_into(incoming, copy)
            write_at(file, copy, offset + share)
            os.fdatasync(file.fileno())
            sender.join()
        return time.monotonic() - start


def on_one_box(args):
    count = args.processes
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    context = multiprocessing.get_context("fork")
    results = context.Queue()

    def member(rank):
        successor = listeners[(rank + 1) % count].getsockname()
        results.put(ring_member(rank, listeners[rank], successor, args.state_bytes // count, args))

    for rank in range(count):
        context.Process(target=member, args=(rank,), daemon=True).start()
    return max(results.get(timeout=10 * PATIENCE_S) for _ in range(count))


def on_this_host(args):
    hosts = args.hosts.split(",")
    listener = socket.create_server((socket.gethostbyname(hosts[args.rank]), args.port))
    successor = (hosts[(args.rank + 1) % len(hosts)], args.port)
    return ring_member(args.rank, listener, successor, args.state_bytes // len(hosts), args)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="a folder on the disk to measure")
    parser.add_argument("--state-bytes", type=int, default=STAND_IN_STATE_BYTES)
    parser.add_argument("--iterations", type=int, default=50)
    parser.add_argument("--processes", type=int, default=16)
    parser.add_argument("--hosts", help="comma-separated; the floor is the slowest host's figure")
    parser.add_argument("--rank", type=int, default=0)
    parser.add_argument("--port", type=int, default=7900)
    args = parser.parse_args()
    args.dir.mkdir(parents=True, exist_ok=True)
    seconds = on_this_host(args) if args.hosts else on_one_box(args)
    print(
        json.dumps(
            {
                "seconds": round(seconds, 3),
                "seconds_per_iteration": round(seconds / args.iterations, 4),
            }
        )
    )


if __name__ == "__main__":
    main()
