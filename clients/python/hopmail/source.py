"""Mail under a source's own positions."""

import collections
import dataclasses
import datetime
import threading
from collections.abc import Iterable
from weakref import WeakKeyDictionary

from .errors import DeadLetters, HopmailError, Unsettled
from .messages import Json, batch_body, encode, fields_of, first_batch
from .process import ProcessBound
from .transport import Transport, may_pass

MOST_RECORDS = 1_000
LAST_POSITION = 2 ** 53 - 1
# Time does not cure these, so the caller hears of them at once.
NEEDS_AN_OPERATOR = ("denied", "unknown-agent", "unknown-type")
# How many of a source's latest records an agent compares.
LATEST_KEPT = 16
MALFORMED = ("invalid", "too-large")


@dataclasses.dataclass(frozen=True)
class Record:
    """`position` rises from each of an agent's records to the next. All of it must be the same at each replay."""

    agent: str
    position: int
    message: object
    time: datetime.datetime | None = None


def _encode(record: Record) -> bytes:
    if not 0 <= record.position <= LAST_POSITION:
        raise ValueError(f"a position must be from 0 to {LAST_POSITION}, not {record.position}")
    # One request is under way at a time, so no earlier record is unsettled in another.
    fields: Json = {"agent": record.agent, "position": record.position, "after": None}
    if record.time is not None:
        if record.time.utcoffset() is None:
            raise ValueError("a record's time needs a time zone")
        fields["time"] = record.time.astimezone(datetime.timezone.utc).isoformat()
    return encode(fields | fields_of(record.message))


DeadLetter = tuple[Record, HopmailError]


class _Replay:
    """One agent's records that were too old to compare. They are duplicates if their run rises on through its latest.

    The server judges that within a request, and this across requests.
    """

    def __init__(self) -> None:
        self._held: list[int] = []
        self._position = -1
        self._matches = 0

    def take(self, index: int, position: int, receipt: Json) -> list[int]:
        """Gives the indexes of the records that this receipt has proved."""
        duplicate = receipt.get("outcome") == "duplicate"
        if position < self._position or not (duplicate or receipt.get("provable")):
            self._held = []
        if receipt.get("provable"):
            self._held.append(index)
        compared = duplicate and not receipt.get("detail")
        self._matches = self._matches + (position > self._position) if compared else 0
        self._position = position
        if self._matches < LATEST_KEPT:
            return []
        proved, self._held = self._held, []
        return proved


class Source(ProcessBound):
    """Sends records that take effect once, however often they are replayed. Safe for any thread.

    Store `era` with the place that you have read to. After a restore, a source of the old era fails with `went-back`.
    """

    def __init__(self, transport: Transport, name: str, era: int, create_as: str | None) -> None:
        super().__init__()
        self.era = era
        self._transport = transport
        self._fields = {"source": name, "era": era, "createAs": create_as}
        self._lock = threading.RLock()
        self._waiting: collections.deque[tuple[Record, bytes]] = collections.deque()
        self._writer = threading.current_thread()
        # What each thread has yet to hear. A flush by one must not hide dead letters from the one that sent them.
        self._dead: WeakKeyDictionary[threading.Thread, list[DeadLetter]] = WeakKeyDictionary()
        # The unacknowledged records of the call that is under way, by their index from its end.
        self._failed: dict[int, DeadLetter] = {}
        self._replays: dict[str, _Replay] = collections.defaultdict(_Replay)

    def send(self, agent: str, position: int, message: object, time: datetime.datetime | None = None) -> None:
        self.send_all([Record(agent, position, message, time)])

    def send_all(self, records: Iterable[Record]) -> None:
        """Returns once each is saved, now or before. Raises `DeadLetters` if some never can be, or `Unsettled`."""
        encoded = [(record, _encode(record)) for record in records]
        self._require_own_process()
        with self._lock:
            # A later position would turn the unsettled ones into duplicates, and so lose them.
            if self._waiting:
                raise HopmailError("unsettled", "earlier records may yet be saved; call flush() first")
            self._writer = threading.current_thread()
            self._waiting.extend(encoded)
            self.flush()

    def flush(self) -> None:
        """Goes on with the records of a call that raised `Unsettled`, and may raise that again."""
        self._require_own_process()
        with self._lock:
            most = MOST_RECORDS
            while self._waiting:
                batch = first_batch((encoded for _, encoded in self._waiting), most)
                most = min(2 * most, MOST_RECORDS) if self._settle(batch) else len(batch) // 2
            for thread in {self._writer, threading.current_thread()}:
                self._dead.setdefault(thread, []).extend(self._failed.values())
            self._failed.clear()
            self._replays.clear()
            if dead := self._dead.get(threading.current_thread()):
                record, reason = dead[0]
                error = DeadLetters("dead-letters", f"{len(dead)} of the records cannot be delivered; the first "
                                                    f"is position {record.position} for {record.agent}: {reason}")
                error.records = self._dead.pop(threading.current_thread())
                raise error

    def _settle(self, batch: list[bytes]) -> bool:
        """False if a malformed record has spoilt the request, so that a smaller batch must find it."""
        try:
            receipts = self._transport.call(
                "POST", "/v1/mail", batch_body(self._fields, batch),
                repeats=lambda problem: may_pass(problem) and problem["code"] not in NEEDS_AN_OPERATOR)["receipts"]
        except HopmailError as error:
            receipts = error.problem.get("receipts")
            if error.code == "went-back":
                raise
            elif receipts is None and error.code in MALFORMED:
                if len(batch) > 1:
                    return False
                receipts = [error.problem]
            elif receipts is None or error.problem["retry"]:
                raise Unsettled(error.code, error.detail, error.problem, in_doubt=True) from None
        for receipt in receipts:
            record, _ = self._waiting[0]
            if receipt.get("outcome") not in ("saved", "duplicate"):
                in_doubt = receipt.get("outcome") == "unknown"
                reason = HopmailError(receipt["code"], receipt["detail"], receipt, in_doubt)
                self._failed[len(self._waiting)] = (record, reason)
            # A malformed record never reached its agent, and so breaks no run.
            if receipt.get("code") not in MALFORMED:
                for proved in self._replays[record.agent].take(len(self._waiting), record.position, receipt):
                    del self._failed[proved]
            self._waiting.popleft()
        return True
