"""A connection that tells a slow server from a silent one."""

import functools
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")

# After so much silence, the server must show that it lives.
LATE_SECONDS = 2.0
HANDSHAKE_SECONDS = 3.0


class WatchedSocket(ssl.SSLSocket):
    """Waits for a server only while that still takes new connections, so a frozen one leaves time for the others."""

    _patience = 0.0
    _late = 0.0

    def watch(self, patience: float, held: float) -> None:
        """Each read and write may take `patience` seconds. The server may hold the request for `held` of them."""
        self._patience = patience
        self._late = min(patience, held + min(LATE_SECONDS, patience / 5))
        self.settimeout(self._late)

    def read(self, *arguments: Any, **named: Any) -> bytes:
        return self._patiently(functools.partial(super().read, *arguments, **named))

    def send(self, *arguments: Any, **named: Any) -> int:
        return self._patiently(functools.partial(super().send, *arguments, **named))

    def _patiently(self, operation: Callable[[], T]) -> T:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                return operation()
            except TimeoutError:
                if (left := deadline - time.monotonic()) <= 0:
                    raise
                # With little time left, a handshake that fails would say nothing.
                if left > self._patience / 2:
                    self._shake_hands(min(HANDSHAKE_SECONDS, self._patience / 3))
                self.settimeout(max(0.001, min(self._late, deadline - time.monotonic())))

    def _shake_hands(self, seconds: float) -> None:
        try:
            with socket.create_connection(self.getpeername()[:2], seconds) as other:
                self.context.wrap_socket(other, server_hostname=self.server_hostname).close()
        except TimeoutError:
            raise TimeoutError("it gave no answer, and takes no new connection") from None
        except OSError:
            # A server that is stopping refuses new connections, and still answers what it has begun.
            pass
