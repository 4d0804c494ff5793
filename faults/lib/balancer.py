"""A load balancer that passes TCP through."""

import contextlib
import socket
import threading


def carry(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


class Balancer:
    """`pick` gives the server for each connection to that bound socket, or None to hang up."""

    def __init__(self, listener, pick):
        self.listener, self.pick = listener, pick
        self.address = "%s:%d" % listener.getsockname()

    def start(self):
        self.listener.listen(128)
        threading.Thread(target=self.serve, daemon=True).start()
        return self

    def serve(self):
        while True:
            caller = self.listener.accept()[0]
            if target := self.pick():
                server = socket.create_connection(target)
                for ends in ((caller, server), (server, caller)):
                    threading.Thread(target=carry, args=ends, daemon=True).start()
            else:
                caller.close()
