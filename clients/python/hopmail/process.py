"""Keeps an object that numbers mail from having a twin."""

import os
from typing import NoReturn

from .errors import HopmailError


class ProcessBound:
    """A twin would repeat the original's numbers, and its mail would be acknowledged as a repeat and never act."""

    def __init__(self) -> None:
        self._pid = os.getpid()

    def _require_own_process(self) -> None:
        """Call it before taking a lock, which another thread may have held at the fork."""
        if os.getpid() != self._pid:
            kind = type(self).__name__.lower()
            raise HopmailError("forked", f"this {kind} belongs to process {self._pid}, which has forked; "
                                         f"make a {kind} in each process, after the fork")

    def __reduce__(self) -> NoReturn:
        kind = type(self).__name__.lower()
        raise TypeError(f"a {kind} cannot be copied or pickled; make one in each process")
