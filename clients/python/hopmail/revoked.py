"""Which servers have been revoked. A server with a stolen key would not say so itself, so others are asked."""

import random
import threading
import time
from collections.abc import Callable

REFRESH_SECONDS = 60.0
# How long a request waits for servers that may be down. A later answer still counts from then on.
PATIENCE_SECONDS = 1.0
MOST_ASKED = 5


class RevokedServers:
    """Goes by each server's latest word, so no server can clear its own name, and a restore can bring one back."""

    def __init__(self, servers: int, ask: Callable[[int], list[str] | None]) -> None:
        """`ask` gives the names that the server of that index knows to be revoked, or None if it does not say."""
        self._servers = servers
        self._ask = ask
        self._changed = threading.Condition()
        self._words: dict[int, list[str]] = {}
        self._awaited: set[int] = set()
        self._asked_at = self._wait_until = float("-inf")

    def refresh(self, most_seconds: float) -> None:
        """Asks if it is time to. Only a client that is new or has been idle waits for the answers."""
        with self._changed:
            now = time.monotonic()
            if now - self._asked_at >= REFRESH_SECONDS:
                if now - self._asked_at >= 2 * REFRESH_SECONDS:
                    self._wait_until = now + PATIENCE_SECONDS
                self._asked_at = now
                self._awaited = set(random.sample(range(self._servers), min(self._servers, MOST_ASKED)))
                for server in self._awaited:
                    threading.Thread(target=self._hear, args=[server], daemon=True).start()
            self._changed.wait_for(lambda: not self._awaited, min(self._wait_until - now, most_seconds))

    def _hear(self, server: int) -> None:
        names = self._ask(server)
        with self._changed:
            if names is not None:
                self._words[server] = names
            self._awaited.discard(server)
            self._changed.notify_all()

    def __contains__(self, name: str) -> bool:
        with self._changed:
            return any(name in names for names in self._words.values())
