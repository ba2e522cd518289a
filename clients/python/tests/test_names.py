"""A name may have several addresses, and any of them may be silent."""

import socket
import time

import pytest

from embermesh import Node, Unreachable


def test_an_address_that_is_silent_or_refuses_does_not_hold_up_the_next(rig, monkeypatch):
    rig.enrol().start(1)
    # Linux ignores a caller while the listener's queue is full.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as silent, socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        with socket.create_connection(silent.getsockname()):
            addresses = [silent.getsockname(), refusing.getsockname(), ("127.0.0.1", rig.console_port)]
            answer = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]
            monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(answer))
            post, began = Node("http://post.test:7400", token=rig.token, patience_s=0), time.monotonic()
            assert post.status()["node"] == 1
            assert time.monotonic() - began < 20
            del answer[::2]
            with pytest.raises(Unreachable, match="refused"):
                post.status()
