"""A TCP proxy from port 1884 to the broker, whose way towards the broker can stall."""

from kit import *


class Gate:
    def __init__(self):
        self.is_open, self.is_stalled, self.held = True, False, b""
        self.listener = socket.create_server(("127.0.0.1", 1884))
        background(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if not self.is_open:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", 1883))
            background(self.pump, near, far, True), background(self.pump, far, near, False)

    def pump(self, source, sink, may_stall):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if may_stall and self.is_stalled:
                    self.held += data
                else:
                    sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


BRIDGE = '[post]\n[post.mqtt]\nbroker = "127.0.0.1:1884"\nmay_send = true\n'
