"""A post's site, one or more gateways on trucks, and a device's site, in a chain whose links can be cut."""

import contextlib
import os
import socket

from kit import BINARY, background, fleet, need, spawn, stop, text_of, until


class Link:
    """A TCP proxy that is down at first."""

    def __init__(self, port, to):
        self.is_up, self.sockets, self.to, self.bytes = False, [], to, 0
        background(self.accept, socket.create_server(("127.0.0.1", port)))

    def accept(self, server):
        while True:
            near = server.accept()[0]
            try:
                if not self.is_up:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            background(self.pump, near, far)
            background(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
                self.bytes += len(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def connect(self):
        before, self.is_up = self.bytes, True
        need(until(lambda: self.bytes > before + 60, 70), "the gateways did not meet")

    def cut(self):
        self.is_up = False
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


class Hop:
    def __init__(self, name, node, top, peers):
        self.name, self.node = name, node
        self.binary = os.environ.get(f"{name.upper()}_BINARY", BINARY)
        os.makedirs(f"{name}/spool")
        with open(f"{name}/gateway.toml", "w") as file:
            file.write(f'socket = "{node.socket}"\nspool = "spool"\n{top}\n')
            file.writelines(
                f'[[peers]]\n{peer}\nplaintext = true\nclasses = ["task", "reading", "bulk"]\n' for peer in peers
            )
        self.start()

    def start(self):
        with open(f"{self.name}/log", "a") as log:
            self.process = spawn(self.binary, "gateway", "--settings", f"{self.name}/gateway.toml", stderr=log)

    def kill(self):
        stop(self.process)

    def log(self):
        return text_of(f"{self.name}/log")

    def has_spooled(self, text):
        return any(text.encode() in data for _, data in self.files())

    def files(self):
        for folder, _, names in os.walk(f"{self.name}/spool"):
            for name in names:
                with contextlib.suppress(OSError), open(f"{folder}/{name}", "rb") as file:
                    yield file.name, file.read()

    def damage(self, text):
        """Changes one byte of the payload that has this text. Returns whether there was one."""
        found = [(path, data.rfind(text.encode())) for path, data in self.files() if text.encode() in data]
        for path, at in found:
            with open(path, "r+b") as file:
                file.seek(at)
                file.write(b"#")
        return bool(found)


def chain(trucks=1, site_settings=""):
    """Returns the post (1), the device (3), the gateways from the post's (2) to the device's (4), and their links."""
    roles = ["post", "truck", "sensor", "post"] + ["truck"] * trucks
    nodes = fleet(*roles, links=[(1, 2), (3, 4)], settings={4: ""})
    for node in nodes:
        node.start()
    post, device = nodes[0].follow("reports"), nodes[2].follow("inbox")
    post.has_met(), device.has_met()
    numbers = [2, *range(5, 5 + trucks), 4]
    links, hops = [Link(5000 + at, 4601 + at) for at in range(trucks + 1)], []
    for at, number in enumerate(numbers):
        top = f'listen = "127.0.0.1:{4600 + at}"\nexport.to = "ipn:{1 if at else 3}.3"\n'
        top += {2: f'export.task = "ipn:3.1"\nexport.bulk = "ipn:3.4"\n{site_settings}', 4: 'mesh = ["ipn:3"]'}.get(
            number, ""
        )
        peers = []
        if at:
            peers.append(f'id = "ipn:{numbers[at - 1]}.0"\naccept_from = ["127.0.0.1"]\nreaches = ["ipn:1"]')
        if number != 4:
            peers.append(f'id = "ipn:{numbers[at + 1]}.0"\nconnect = "127.0.0.1:{5000 + at}"\nreaches = ["ipn:3"]')
        hops.append(Hop({2: "site", 4: "far"}.get(number, f"truck{at}"), nodes[number - 1], top, peers))
    return post, device, hops, links
