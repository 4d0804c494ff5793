"""One process's connections."""

import http.client
import random
import ssl
import threading
import time
from collections.abc import Sequence

# A connection that has been idle for longer may have been closed, which would put its next request in doubt.
IDLE_SECONDS = 20.0


class Pool:
    """Keeps connections to one of the addresses, and moves on to the next when one of them fails."""

    def __init__(self, addresses: Sequence[tuple[str, int]]) -> None:
        self._addresses = addresses
        self._lock = threading.Lock()
        self._current = random.randrange(len(addresses))
        self._idle: list[tuple[http.client.HTTPSConnection, float]] = []

    def borrow(self, tls: ssl.SSLContext) -> tuple[int, http.client.HTTPSConnection]:
        """Gives the index of an address, and a connection to it that may not be open yet."""
        with self._lock:
            while self._idle:
                connection, since = self._idle.pop()
                if time.monotonic() - since < IDLE_SECONDS and connection.sock and connection.sock.context is tls:
                    return self._current, connection
                connection.close()
            host, port = self._addresses[self._current]
            return self._current, http.client.HTTPSConnection(host, port, context=tls)

    def give_back(self, address: int, connection: http.client.HTTPSConnection) -> None:
        with self._lock:
            if address == self._current:
                self._idle.append((connection, time.monotonic()))
            else:
                connection.close()

    def leave(self, address: int, connection: http.client.HTTPSConnection) -> None:
        connection.close()
        with self._lock:
            if address == self._current:
                self._current = (address + 1) % len(self._addresses)
                self._close_idle()

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    def close(self) -> None:
        with self._lock:
            self._close_idle()
