"""HTTP to a node, with retries."""

import copy
import json
import os
import random
import selectors
import socket
import ssl
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing
from http.client import HTTP_PORT, HTTPS_PORT, HTTPConnection, HTTPException
from typing import BinaryIO
from urllib.parse import urlencode

from .errors import Error, NotSent, Refused, Unreachable

REPLY_TIMEOUT_S = 60.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 2.0
HEAD_START_S = 0.25  # How long each address of a name is tried before the next joins it (RFC 8305).


def dial(host: str, port: int, timeout_s: float) -> socket.socket:
    """Connects to whichever address of a name answers first. `socket.create_connection` waits out each silent one."""
    untried = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    deadline, failure = time.monotonic() + timeout_s, OSError("the name has no address")
    with selectors.DefaultSelector() as under_way, ExitStack() as opened:
        while untried or under_way.get_map():
            if untried:
                family, kind, protocol, _, address = untried.pop(0)
                try:
                    attempt = opened.enter_context(socket.socket(family, kind, protocol))
                    attempt.setblocking(False)
                    attempt.connect(address)
                except BlockingIOError:
                    pass
                except OSError as error:
                    failure = error
                    continue
                under_way.register(attempt, selectors.EVENT_WRITE, attempt)
            if (left_s := deadline - time.monotonic()) <= 0:
                raise TimeoutError("timed out")
            for ended, _ in under_way.select(HEAD_START_S if untried else left_s):
                attempt = under_way.unregister(ended.fileobj).data
                if code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    failure = OSError(code, os.strerror(code))
                    continue
                attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                attempt.settimeout(timeout_s)
                return attempt.dup()
    raise failure


class TcpConnection(HTTPConnection):
    def __init__(self, host_and_port: str, timeout_s: float, tls: ssl.SSLContext | None) -> None:
        self.default_port = HTTPS_PORT if tls else HTTP_PORT
        super().__init__(host_and_port)
        self.timeout_s, self.tls = timeout_s, tls

    def connect(self) -> None:
        self.sock = dial(self.host, self.port, self.timeout_s)
        if self.tls:
            self.sock = self.tls.wrap_socket(self.sock, server_hostname=self.host)


class UnixConnection(HTTPConnection):
    def __init__(self, path: str, timeout: float) -> None:
        super().__init__("node", timeout=timeout)
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


class Transport:
    """Each call has its own connection, so threads can share one transport."""

    def __init__(self, address: str, token: str | None, patience_s: float, authorities: str | None) -> None:
        self.address, self.token, self.patience_s = address, token, patience_s
        scheme, _, rest = address.rpartition("://")
        self.host_and_port = rest.rstrip("/")
        self.tls = ssl.create_default_context(cafile=authorities) if scheme.lower() == "https" else None
        if scheme and token is None:
            raise ValueError(f"{address} needs a token")
        if self.tls is None and (authorities or scheme.lower() not in ("", "http")):
            raise ValueError(f"for TLS, write https://{self.host_and_port}")

    def impatient(self) -> "Transport":
        """A copy that makes each call once."""
        once = copy.copy(self)
        once.patience_s = 0
        return once

    def attempts(self) -> Iterator[None]:
        """Yields at once, and then after growing pauses until `patience_s` has passed since the first failure."""
        yield
        deadline, pause_s = time.monotonic() + self.patience_s, FIRST_PAUSE_S
        while (left_s := deadline - time.monotonic()) > 0:
            time.sleep(min(left_s, pause_s * random.uniform(0.5, 1)))
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
            yield

    def call(
        self, method: str, path: str, query: Mapping[str, object], body: bytes | BinaryIO, wait_s: float = 0
    ) -> bytes:
        target = f"{path}?{urlencode({name: value for name, value in query.items() if value is not None})}"
        size = len(body) if isinstance(body, bytes) else body.seek(0, os.SEEK_END)
        failure: Error | None = None
        silence: Unreachable | None = None
        for _ in self.attempts():
            try:
                return self._call_once(method, target, body, size, wait_s + REPLY_TIMEOUT_S)
            except Refused as refusal:
                if not refusal.retry:
                    if silence and method != "GET":
                        raise Unreachable(
                            f"a try may have taken effect, and the last one failed: {refusal}"
                        ) from refusal
                    raise
                failure = refusal
            except NotSent as error:
                if isinstance(error.__cause__, PermissionError | ssl.SSLCertVerificationError):
                    raise silence or error
                failure = error
            except (OSError, HTTPException) as error:
                silence = Unreachable(f"{self.address}: {error}")
        # A later "not now" does not undo a try that may have taken effect.
        failure = silence or failure
        assert failure, "there is always a first attempt"
        raise failure

    def _call_once(self, method: str, target: str, body: bytes | BinaryIO, size: int, timeout_s: float) -> bytes:
        headers = {"Content-Length": str(size)}
        if not isinstance(body, bytes):
            body.seek(0)
        if self.token is None:
            connection: HTTPConnection = UnixConnection(self.address, timeout_s)
        else:
            connection = TcpConnection(self.host_and_port, timeout_s, self.tls)
            headers["Authorization"] = f"Bearer {self.token}"
        with closing(connection):
            try:
                connection.connect()
            except PermissionError as error:
                raise NotSent(f"{self.address}: {error.strerror}; is this user in the node's group?") from error
            except OSError as error:
                raise NotSent(f"{self.address}: {error}") from error
            try:
                connection.request(method, target, body, headers)
            except (BrokenPipeError, ssl.SSLEOFError):
                pass  # The node answered without waiting for the rest of the body.
            reply = connection.getresponse()
            content = reply.read()
        if reply.status == 200:
            return content
        if reply.getheader("Content-Type") != "application/json":
            raise HTTPException(f"status {reply.status}, and not from a node")
        problem = json.loads(content)
        if problem["cause"] == "unavailable":
            raise HTTPException(problem["message"])
        raise Refused(problem)
