"""An S3 server in memory, whose single requests can be refused, delayed, repeated or lost."""

import contextlib
import logging
import threading
from dataclasses import dataclass
from io import BytesIO

from moto.core import DEFAULT_ACCOUNT_ID
from moto.moto_server.werkzeug_app import create_backend_app
from moto.s3.models import s3_backends
from werkzeug import Request, Response
from werkzeug.serving import make_server

CODES = {403: "AccessDenied", 409: "ConditionalRequestConflict", 503: "SlowDown"}


def error(status):
    return Response(f"<Error><Code>{CODES[status]}</Code></Error>", status)


@dataclass
class Call:
    request: Request
    body: bytes

    def is_a(self, method, part):
        return self.request.method == method and part in self.request.path

    @property
    def is_deletion(self):
        return "delete" in self.request.args


class Gateway:
    def __init__(self):
        #: It is given each call. It may wait, and may return a response in place of the server's.
        self.rule = None
        self._server, self._lock = create_backend_app("s3"), threading.Lock()

    def __call__(self, environ, start_response):
        call = Call(request := Request(environ), request.get_data())
        response = ((rule := self.rule) and rule(call)) or self.deliver(call)
        return response(environ, start_response)

    def deliver(self, call):
        environ = call.request.environ | {"wsgi.input": BytesIO(call.body)}
        with self._lock:
            return Response.from_app(self._server, environ, buffered=True)

    def once(self, method, part, act):
        """Lets `act` handle the next such call. Returns a list that then has the call."""
        calls, lock = [], threading.Lock()

        def rule(call):
            if call.is_a(method, part) and lock.acquire(blocking=False):
                calls.append(call)
                return act(call)
            return None

        self.rule = rule
        return calls

    def hold(self, is_held):
        """Holds back such calls. Returns an event for the first, and one that lets them go."""
        has_come, may_go = threading.Event(), threading.Event()

        def rule(call):
            if is_held(call):
                has_come.set()
                may_go.wait(120)

        self.rule = rule
        return has_come, may_go

    def files(self, url):
        """The contents of all files under a prefix, at one moment."""
        name, prefix = url.removeprefix("s3://").split("/", 1)
        with self._lock:
            keys = s3_backends[DEFAULT_ACCOUNT_ID]["aws"].get_bucket(name).keys
            return {key.removeprefix(f"{prefix}/"): keys[key].value for key in keys}


@contextlib.contextmanager
def serving(gateway, tls=None):
    """The URL at which `gateway` is served."""
    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    server = make_server("127.0.0.1", 0, gateway, threaded=True, ssl_context=tls)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    try:
        yield f"{'https' if tls else 'http'}://127.0.0.1:{server.port}"
    finally:
        server.shutdown()
