"""Which servers have been revoked. A server with a stolen key would not say so itself, so others are asked."""

import _thread
import dataclasses
import itertools
import os
import random
import re
import threading
import time
from collections.abc import Callable, Iterable

REFRESH_SECONDS = 60.0
# How long a request waits for servers that may be down. A later answer still counts from then on.
PATIENCE_SECONDS = 1.0
# This many even of a single address, which may be a load balancer's.
QUESTIONS = 5
POLL_SECONDS = 0.002


@dataclasses.dataclass
class _Asking:
    """One process's questions. A forked child has none of its parent's threads, and its lock may be held."""

    lock: threading.Lock = dataclasses.field(default_factory=threading.Lock)
    # The address of each of the latest questions that has ended.
    answers: list[int] = dataclasses.field(default_factory=list)
    asked_at: float = float("-inf")
    wait_until: float = float("-inf")


def _excepted(entry: re.Match[str]) -> list[str]:
    return entry[2].split(",") if entry[2] else []


def generation_of(subject: Iterable[tuple[str, str]]) -> int:
    """That of a server's certificate, or 0 if it names none."""
    found = (re.fullmatch("generation-([0-9]{1,18})", text) for key, text in subject if key == "organizationalUnitName")
    return max((int(match[1]) for match in found if match), default=0)


class RevokedServers:
    """Goes by each server's latest word, so no server can clear its own name, and a restore can bring one back."""

    def __init__(self, addresses: int, ask: Callable[[int], tuple[str, list[str]] | None]) -> None:
        """`ask` gives the name of a server at the address of that index and those that it knows revoked, or None."""
        self._addresses = addresses
        self._ask = ask
        self._askings: dict[int, _Asking] = {}
        # By address and name, since several servers may answer at one address.
        self._words: dict[tuple[int, str], list[str]] = {}

    def refresh(self, most_seconds: float) -> None:
        """Asks if it is time to. Only a client that is new or has been idle waits for the answers."""
        asking = self._askings.get(os.getpid()) or self._askings.setdefault(os.getpid(), _Asking())
        # Ctrl-C can break a Condition, which Thread.start uses too. It cannot break a Lock or a sleep.
        with asking.lock:
            now = time.monotonic()
            if now - asking.asked_at >= REFRESH_SECONDS:
                if now - asking.asked_at >= 2 * REFRESH_SECONDS:
                    asking.wait_until = now + PATIENCE_SECONDS
                asking.answers = []
                shuffled = itertools.cycle(random.sample(range(self._addresses), self._addresses))
                for address in itertools.islice(shuffled, QUESTIONS):
                    _thread.start_new_thread(self._hear, (address, asking.answers))
                asking.asked_at = now
            answers, deadline = asking.answers, min(asking.wait_until, now + most_seconds)
        while len(answers) < QUESTIONS and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)

    def _hear(self, address: int, answers: list[int]) -> None:
        if answer := self._ask(address):
            self._words[address, answer[0]] = answer[1]
        answers.append(address)

    def outdates(self, name: str, generation: int) -> bool:
        """A restore revokes servers of lower generations, with `generation<5` or `generation<5 except a,b`."""
        entries = (entry for names in self._words.copy().values() for entry in names)
        found = (re.fullmatch("generation<([0-9]{1,18})(?: except (.+))?", entry) for entry in entries)
        return any(match and generation < int(match[1]) and name not in _excepted(match) for match in found)

    def __contains__(self, name: str) -> bool:
        return any(name in names for names in self._words.copy().values())
