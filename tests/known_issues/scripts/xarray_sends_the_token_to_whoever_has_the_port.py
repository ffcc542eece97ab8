"""A program listens on a stopped local node's port, and xarray opens a URL of that node."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import xarray as xr
from _client import adding, main

DETERMINISTIC = True


def find(cluster, _):
    url, heard = cluster.simulation("private", adding(), {"t": [0, 0]}).url(), []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(str(self.headers))
            self.send_error(404)

    for node in cluster.nodes:
        node.kill()
    with ThreadingHTTPServer(("127.0.0.1", urlsplit(url).port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        with contextlib.suppress(Exception):
            xr.open_zarr(url, storage_options=cluster.storage_options)
        server.shutdown()
    return "the listener got the token" if cluster.token in str(heard) else None


main(find)
