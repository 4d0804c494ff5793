"""Mail that the client numbers itself."""

import dataclasses
import re
import threading
import uuid
from collections.abc import Iterable

from .errors import HopmailError, Unsettled
from .messages import Json, Message, batch_body, encode, fields_of, first_batch, value_in
from .process import ProcessBound
from .transport import Transport, may_pass

LANE_WINDOW = 256
# A server ignores any other, as the standard asks.
TRACEPARENT = re.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}")


@dataclasses.dataclass(frozen=True)
class Receipt:
    """A message is saved under that number, and takes effect exactly once."""

    agent: str
    number: int


@dataclasses.dataclass
class _Mail:
    """One call's messages. An interrupt may come between any two steps, so each step changes one field."""

    first: int
    messages: list[bytes] = dataclasses.field(default_factory=list)
    headers: dict[str, str] = dataclasses.field(default_factory=dict)
    saved: int = 0
    # The messages up to here have been sent, and not refused for sure.
    risked: int = 0

    @property
    def next(self) -> int:
        return self.first + self.saved

    @property
    def waiting(self) -> bool:
        return self.saved < len(self.messages)

    @property
    def in_doubt(self) -> bool:
        return self.saved < self.risked


class _Lane:
    """One sender's mail to one agent. Its users hold its lock."""

    def __init__(self, transport: Transport, sender: str | None, agent: str) -> None:
        self.lock = threading.Lock()
        self.agent = agent
        self.path = ""
        self.mail = _Mail(0)
        # What ended mail that had outlived its call. It is kept, since nothing says which flush is that caller's.
        self.failure: HopmailError | None = None
        self.failure_told = False
        self._transport = transport
        self._opening = encode({"agent": agent, "sender": sender})
        self._opening_headers = {"Idempotency-Key": uuid.uuid4().hex}

    def open(self) -> None:
        """Takes the lane over only once, so that a sender which has been fenced cannot fence its successor."""
        if self.failure or (self.mail.in_doubt and not self.mail.waiting):
            raise HopmailError("fenced", "earlier mail was left in doubt; make a new sender, and read its last_number")
        while not self.path:
            try:
                lane = self._transport.call("POST", "/v1/lanes", self._opening, self._opening_headers)
            except HopmailError as refusal:
                if "etag" not in refusal.problem:
                    refusal.in_doubt = False
                    raise
                self._opening_headers["If-Match"] = refusal.problem["etag"]
            else:
                self.mail = _Mail(lane["next"])
                self.path = f"/v1/lanes/{lane['id']}"

    def send(self, messages: list[bytes], headers: dict[str, str]) -> range:
        self.open()
        if self.mail.waiting:
            raise HopmailError("unsettled", f"earlier mail to {self.agent} may yet be saved; call flush() first")
        mail = self.mail = _Mail(self.mail.next, messages, headers)
        try:
            self._post(mail)
        except HopmailError as error:
            if not isinstance(error, Unsettled):
                mail.messages = []
            raise
        return range(mail.first, mail.next)

    def settle(self) -> None:
        try:
            if not self.failure:
                self._post(self.mail)
        except Unsettled:
            raise
        except HopmailError as error:
            self.failure = error

    def _post(self, mail: _Mail) -> None:
        def repeats(problem: Json) -> bool:
            # A batch may be saved in part, and its repeat then refused as a whole.
            mail.saved = max(mail.saved, problem.get("number", 0) - mail.first)
            return may_pass(problem)

        while mail.waiting:
            batch = first_batch(mail.messages[mail.saved:mail.saved + LANE_WINDOW], LANE_WINDOW)
            body = batch_body({"first": mail.next}, batch)
            earlier, mail.risked = mail.risked, mail.saved + len(batch)
            try:
                self._transport.call("POST", f"{self.path}/messages", body, mail.headers, repeats=repeats)
            except HopmailError as error:
                if not error.in_doubt:
                    mail.risked = earlier
                error.in_doubt = mail.in_doubt
                if error.code == "timeout":
                    error = Unsettled(error.code, error.detail, in_doubt=True)
                error.saved = mail.saved
                raise error from None
            mail.saved = mail.risked
        mail.messages = []


class Sender(ProcessBound):
    """Numbers its mail to each agent, and repeats it until it is saved. Safe for any thread of one process.

    Only one live sender may use a name. A newer one fences the older, agent by agent.
    """

    def __init__(self, transport: Transport, name: str | None) -> None:
        super().__init__()
        self._transport = transport
        self._name = name
        self._lanes: dict[str, _Lane] = {}
        self._lock = threading.Lock()

    def _lane(self, agent: str) -> _Lane:
        self._require_own_process()
        with self._lock:
            if agent not in self._lanes:
                self._lanes[agent] = _Lane(self._transport, self._name, agent)
            return self._lanes[agent]

    def _all_lanes(self) -> list[_Lane]:
        self._require_own_process()
        with self._lock:
            return list(self._lanes.values())

    def send(self, agent: str, message: object, *, traceparent: str | None = None) -> Receipt:
        """Returns once the message is saved. It is a `Message`, a dataclass named after its kind, or bytes."""
        return self.send_all(agent, [message], traceparent=traceparent)[0]

    def send_all(self, agent: str, messages: Iterable[object], *, traceparent: str | None = None) -> list[Receipt]:
        """Sends them in order and in batches, which is much faster. It is not atomic: see `HopmailError.saved`."""
        encoded = [encode(fields_of(message)) for message in messages]
        if traceparent and not TRACEPARENT.fullmatch(traceparent):
            raise ValueError(f"{traceparent!r} is no traceparent")
        lane = self._lane(agent)
        with lane.lock:
            numbers = lane.send(encoded, {"traceparent": traceparent} if traceparent else {})
        return [Receipt(agent, number) for number in numbers]

    def ask(self, agent: str, message: object, *, traceparent: str | None = None) -> Message | None:
        """Sends a message, and gives the reply of the turn that handles it, if that gives one."""
        receipt = self.send(agent, message, traceparent=traceparent)
        try:
            return self.reply(receipt)
        except HopmailError as error:
            error.saved = 1
            error.detail = f"the message is saved as number {receipt.number}, but its reply failed: {error.detail}"
            raise

    def reply(self, receipt: Receipt) -> Message | None:
        """Waits for the turn of one of the last 256 messages to its agent, and gives its reply."""
        lane = self._lane(receipt.agent)
        with lane.lock:
            lane.open()
        answer = self._transport.call("GET", f"{lane.path}/messages/{receipt.number}/reply")
        return Message(answer["kind"], value_in(answer)) if answer else None

    def last_number(self, agent: str) -> int:
        """The last that the agent is known to have saved under this name, by which a restarted program can resume."""
        lane = self._lane(agent)
        with lane.lock:
            lane.open()
            return lane.mail.next - 1

    def flush(self, agent: str | None = None) -> None:
        """Goes on with the mail, to that agent or to all, whose call raised `Unsettled`. It may raise that again.

        It returns only if all such mail is saved. Once any has failed, each flush that covers it raises that error.
        """
        self._settle(self._all_lanes() if agent is None else [self._lane(agent)])

    @staticmethod
    def _settle(lanes: list[_Lane]) -> None:
        for lane in lanes:
            with lane.lock:
                lane.settle()
        for lane in lanes:
            if failure := lane.failure:
                lane.failure_told = True
                detail = f"unsettled mail to {lane.agent} failed: {failure.detail}"
                error = HopmailError(failure.code, detail, failure.problem, in_doubt=True)
                error.saved = failure.saved if len(lanes) == 1 else 0
                raise error

    def close(self) -> None:
        """Flushes and closes its lanes. Their next openings go on from their last numbers."""
        self._settle([lane for lane in self._all_lanes() if not lane.failure_told])
        for lane in self._all_lanes():
            try:
                if lane.path:
                    self._transport.call("DELETE", lane.path)
            except HopmailError as refusal:
                if refusal.code not in ("fenced", "retired"):
                    raise

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        # After an error, waiting for the cluster again would hold up the exit and hide the cause. A lane may stay open.
        if error_type is None:
            self.close()
