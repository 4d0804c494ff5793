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
# A load balancer may lead each to another server.
MOST_HANDSHAKES = 8


class WatchedSocket(ssl.SSLSocket):
    """Waits for a server only while that still takes new connections, so a frozen one leaves time for the others."""

    _patience = 0.0
    _late = 0.0
    _needs_proof = False

    def watch(self, patience: float, held: float, needs_proof: bool) -> None:
        """Each read and write may take `patience` seconds. The server may hold the request for `held` of them.

        Without `needs_proof`, it still waits if new connections are refused or lead to other servers.
        """
        self._needs_proof = needs_proof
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
                    self._require_life(min(HANDSHAKE_SECONDS, self._patience / 3))
                self.settimeout(max(0.001, min(self._late, deadline - time.monotonic())))

    def _require_life(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        for _ in range(MOST_HANDSHAKES if self._needs_proof else 1):
            if self._reaches_same_server(max(0.001, deadline - time.monotonic())):
                return
        if self._needs_proof:
            raise TimeoutError("it gave no answer, and no new connection leads to it")

    def _reaches_same_server(self, seconds: float) -> bool:
        try:
            with socket.create_connection(self.getpeername()[:2], seconds) as plain:
                with self.context.wrap_socket(plain, server_hostname=self.server_hostname) as other:
                    return other.getpeercert(True) == self.getpeercert(True)
        except TimeoutError:
            raise TimeoutError("it gave no answer, and takes no new connection") from None
        except OSError:
            return False
