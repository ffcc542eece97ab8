"""Programs at two of a client's three addresses refuse its token, and the third node is slow."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _client import main

import stratus
from stratus.client.proof import CLUSTER_HEADER

DETERMINISTIC = True


def find(cluster, _):
    for _ in range(5 - len(cluster.nodes)):
        cluster.add_node()
    cluster.wait()
    slow, *stopped = cluster.nodes[2:]
    urls = [node.url for node in (slow, *stopped)]
    client = stratus.connect(urls, cluster.token, discover=False, timeout_s=20)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(401)
            self.send_header(CLUSTER_HEADER, client._transport.pool.verifier.cluster)
            self.end_headers()

    with contextlib.ExitStack() as stack:
        for node in stopped:
            node.kill()
            server = stack.enter_context(
                ThreadingHTTPServer(("127.0.0.1", node.http_port), Handler)
            )
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        slow.pause()
        stack.callback(slow.resume)
        try:
            client.simulations()
        except stratus.AccessError:
            return "a valid token was said to be refused"
        except stratus.UnavailableError:
            return None


main(find)
