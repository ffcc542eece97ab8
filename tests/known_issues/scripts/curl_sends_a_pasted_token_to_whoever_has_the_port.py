"""A program listens on a stopped local node's port, and curl is given the token itself."""

import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from _client import main

DETERMINISTIC = True


def find(cluster, _):
    url, heard = cluster.url, []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(str(self.headers))
            self.send_error(404)

    for node in cluster.nodes:
        node.kill()
    with ThreadingHTTPServer(("127.0.0.1", urlsplit(url).port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        header = f"Authorization: Bearer {cluster.token}".encode()
        subprocess.run(["curl", "-s", "-H", "@-", url], input=header, capture_output=True)
        server.shutdown()
    return "the listener got the token" if cluster.token in str(heard) else None


main(find)
