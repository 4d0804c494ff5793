"""Mail under a source's own positions."""

import collections
import dataclasses
import datetime
import itertools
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
NEEDS_AN_OPERATOR = ("conflict", "denied", "unknown-agent", "unknown-type")
BOOT_CHARS = 64
# A server of release 0.6.0 says this of a declaration. It is no fault of the records.
UNKNOWN_FIELD = "the body has an unknown field"
MALFORMED = ("invalid", "too-large")


@dataclasses.dataclass(frozen=True)
class Record:
    """`position` rises from each of an agent's records to the next. All of it must be the same at each replay.

    If positions start again, give `boot`, an id that no other boot has had.
    For a log that can be cut, give its rising `epoch`.
    """

    agent: str
    position: int
    message: object
    time: datetime.datetime | None = None
    boot: str | None = None
    epoch: int | None = None


def _checked(what: str, number: int) -> int:
    if not isinstance(number, int) or isinstance(number, bool) or not 0 <= number <= LAST_POSITION:
        raise ValueError(f"{what} must be a whole number from 0 to {LAST_POSITION}, not {number!r}")
    return number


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


@dataclasses.dataclass(frozen=True)
class Gap:
    """A counter's jump. The `missed` positions just below that of `record` never reached its agent."""

    record: Record
    missed: int


def _epoch_of(record: Record) -> Json:
    """The request's fields that say in which boot or epoch a record lies."""
    if record.boot is not None and record.epoch is not None:
        raise ValueError("a record has a boot or an epoch, and not both")
    if record.boot is not None:
        if not 0 < len(record.boot.encode("utf-16-le")) <= 2 * BOOT_CHARS or not record.boot.isprintable():
            raise ValueError(f"a boot's id must be 1 to {BOOT_CHARS} printable characters, not {record.boot!r}")
        return {"boot": record.boot}
    return {} if record.epoch is None else {"epoch": _checked("an epoch", record.epoch)}


class Source(ProcessBound):
    """Sends records that take effect once, however often they are replayed. Safe for any thread.

    Store `era` with the place that you have read to. After a restore, a source of the old era fails with `went-back`.
    """

    def __init__(self, transport: Transport, name: str, era: int, create_as: str | None, never_restarts: bool,
                 counts_from: int | None) -> None:
        super().__init__()
        self.era = era
        self._transport = transport
        self._fields: Json = {"source": name, "era": era, "createAs": create_as}
        if never_restarts:
            self._fields["neverRestarts"] = True
        if counts_from is not None:
            self._fields["countsFrom"] = _checked("counts_from", counts_from)
        self._lock = threading.RLock()
        self._waiting: collections.deque[tuple[Record, Json, bytes]] = collections.deque()
        self._writer = threading.current_thread()
        # What each thread has yet to hear. A flush by one must not hide dead letters from the one that sent them.
        self._dead: WeakKeyDictionary[threading.Thread, list[DeadLetter]] = WeakKeyDictionary()
        # The unacknowledged records of the call that is under way.
        self._failed: list[DeadLetter] = []
        self._gaps: list[Gap] = []

    def send(self, agent: str, position: int, message: object, time: datetime.datetime | None = None, *,
             boot: str | None = None, epoch: int | None = None) -> list[Gap]:
        return self.send_all([Record(agent, position, message, time, boot, epoch)])

    def send_all(self, records: Iterable[Record]) -> list[Gap]:
        """Returns once each is saved, now or before. Raises `DeadLetters` if some never can be, or `Unsettled`.

        It returns the counter's jumps since a call last returned.
        """
        encoded = [(record, _epoch_of(record), _encode(record)) for record in records]
        if "neverRestarts" in self._fields and any(epoch for _, epoch, _ in encoded):
            raise ValueError("a source that never restarts has no boots or epochs")
        self._require_own_process()
        with self._lock:
            # A later position would turn the unsettled ones into duplicates, and so lose them.
            if self._waiting:
                raise HopmailError("unsettled", "earlier records may yet be saved; call flush() first")
            self._writer = threading.current_thread()
            self._waiting.extend(encoded)
            return self.flush()

    def flush(self) -> list[Gap]:
        """Goes on with the records of a call that raised `Unsettled`, and may raise that again."""
        self._require_own_process()
        with self._lock:
            most = MOST_RECORDS
            while self._waiting:
                epoch, run = next(itertools.groupby(self._waiting, lambda each: each[1]))
                batch = first_batch((encoded for _, _, encoded in run), most)
                most = min(2 * most, MOST_RECORDS) if self._settle(epoch, batch) else len(batch) // 2
            for thread in {self._writer, threading.current_thread()}:
                self._dead.setdefault(thread, []).extend(self._failed)
            self._failed.clear()
            if dead := self._dead.get(threading.current_thread()):
                record, reason = dead[0]
                error = DeadLetters("dead-letters", f"{len(dead)} of the records cannot be delivered; the first "
                                                    f"is position {record.position} for {record.agent}: {reason}")
                error.records = self._dead.pop(threading.current_thread())
                raise error
            gaps, self._gaps = self._gaps, []
            return gaps

    def _settle(self, epoch: Json, batch: list[bytes]) -> bool:
        """False if a malformed record has spoilt the request, so that a smaller batch must find it."""
        try:
            receipts = self._transport.call(
                "POST", "/v1/mail", batch_body(self._fields | epoch, batch),
                repeats=lambda problem: may_pass(problem) and problem["code"] not in NEEDS_AN_OPERATOR)["receipts"]
        except HopmailError as error:
            receipts = error.problem.get("receipts")
            if error.code == "went-back":
                raise
            elif receipts is None and error.code in MALFORMED and UNKNOWN_FIELD not in error.detail:
                if len(batch) > 1:
                    return False
                receipts = [error.problem]
            elif receipts is None or error.problem["retry"]:
                raise Unsettled(error.code, error.detail, error.problem, in_doubt=True) from None
        for receipt in receipts:
            record = self._waiting[0][0]
            if receipt.get("outcome") not in ("saved", "duplicate"):
                in_doubt = receipt.get("outcome") == "unknown"
                reason = HopmailError(receipt["code"], receipt["detail"], receipt, in_doubt)
                self._failed.append((record, reason))
            elif receipt.get("missed"):
                self._gaps.append(Gap(record, receipt["missed"]))
            self._waiting.popleft()
        return True
