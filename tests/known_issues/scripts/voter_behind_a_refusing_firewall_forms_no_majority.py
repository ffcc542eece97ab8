"""A running voter that seemed to have stopped does not form a majority with one other voter.

Calls to C are refused and C makes none, so A and B record that they will commit without it. Then A
stops, and C can be reached again. B and C wait for A. Journal 874 explains why they must.
"""

import contextlib
import socket
import threading
import time

from _voters import main, stall, voters


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def proxy(address, node):
    """Forwards connections to `node`. Outside this block they are reset or refused."""
    sockets = [socket.create_server(address)]

    def serve():
        with contextlib.suppress(OSError):
            while near := sockets[0].accept()[0]:
                with contextlib.suppress(OSError):
                    far = socket.create_connection((node.ip, node.port))
                    sockets.extend([near, far])
                    for ends in (near, far), (far, near):
                        threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    yield
    for each in sockets:
        with contextlib.suppress(OSError), each:
            each.shutdown(socket.SHUT_RDWR)


def find(cluster):
    a, b, c = voters(cluster, 3)
    address = "127.0.0.2", c.port
    c.kill()
    c.advertise = f"127.0.0.2:{c.port}"
    with proxy(address, c):
        c.start()
        cluster.wait()
        c.pause()
    time.sleep(8)
    a.kill()
    with proxy(address, c):
        c.resume()
        time.sleep(5)
        return stall([b, c])


main(3, find)
