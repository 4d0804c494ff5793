"""Mail that the client numbers itself."""

import collections
import dataclasses
import threading
import uuid
from collections.abc import Iterable

from .errors import HopmailError, Unsettled
from .messages import Message, batch_body, encode, fields_of, first_batch, value_in
from .transport import Transport

LANE_WINDOW = 256


@dataclasses.dataclass(frozen=True)
class Receipt:
    """A message is saved under that number, and takes effect exactly once."""

    agent: str
    number: int


class _Lane:
    """One sender's mail to one agent. Its users hold its lock."""

    def __init__(self, transport: Transport, sender: str | None, agent: str) -> None:
        self.lock = threading.Lock()
        self.path = ""
        self.next = 0
        # These have the numbers from `next` on, and keep them until they are acknowledged or refused for good.
        self.waiting: collections.deque[bytes] = collections.deque()
        self.headers: dict[str, str] = {}
        # Whether a copy of unacknowledged mail may have been saved. With none waiting, `next` is unknown for good.
        self._in_doubt = False
        self._transport = transport
        self._opening = encode({"agent": agent, "sender": sender})
        self._opening_headers = {"Idempotency-Key": uuid.uuid4().hex}

    def open(self) -> None:
        """Takes the lane over only once, so that a sender which has been fenced cannot fence its successor."""
        if self._in_doubt and not self.waiting:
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
                self.next = lane["next"]
                self.path = f"/v1/lanes/{lane['id']}"

    def flush(self) -> None:
        first = self.next
        while self.waiting:
            batch = first_batch(self.waiting, LANE_WINDOW)
            # Beforehand, since an interrupt may end the call.
            earlier_doubt, self._in_doubt = self._in_doubt, True
            try:
                self._transport.call(
                    "POST", f"{self.path}/messages", batch_body({"first": self.next}, batch), self.headers)
            except HopmailError as error:
                self._in_doubt = error.in_doubt = error.in_doubt or earlier_doubt
                if error.code == "timeout":
                    error = Unsettled(error.code, error.detail, in_doubt=True)
                else:
                    self.next = error.problem.get("number", self.next)
                    self.waiting.clear()
                error.saved = self.next - first
                raise error from None
            self._in_doubt = False
            for _ in batch:
                self.waiting.popleft()
                self.next += 1


class Sender:
    """Numbers its mail to each agent, and repeats it until it is saved. Safe for any thread.

    Only one live sender may use a name. A newer one fences the older, agent by agent.
    """

    def __init__(self, transport: Transport, name: str | None) -> None:
        self._transport = transport
        self._name = name
        self._lanes: dict[str, _Lane] = {}
        self._lock = threading.Lock()

    def _lane(self, agent: str) -> _Lane:
        with self._lock:
            if agent not in self._lanes:
                self._lanes[agent] = _Lane(self._transport, self._name, agent)
            return self._lanes[agent]

    def _all_lanes(self) -> list[_Lane]:
        with self._lock:
            return list(self._lanes.values())

    def send(self, agent: str, message: object, *, traceparent: str | None = None) -> Receipt:
        """Returns once the message is saved. It is a `Message`, a dataclass named after its kind, or bytes."""
        return self.send_all(agent, [message], traceparent=traceparent)[0]

    def send_all(self, agent: str, messages: Iterable[object], *, traceparent: str | None = None) -> list[Receipt]:
        """Sends them in order and in batches, which is much faster. It is not atomic: see `HopmailError.saved`."""
        encoded = [encode(fields_of(message)) for message in messages]
        lane = self._lane(agent)
        with lane.lock:
            if lane.waiting:
                raise HopmailError("unsettled", f"earlier mail to {agent} may yet be saved; call flush() first")
            lane.open()
            first = lane.next
            lane.headers = {"traceparent": traceparent} if traceparent else {}
            lane.waiting.extend(encoded)
            lane.flush()
            return [Receipt(agent, number) for number in range(first, lane.next)]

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
            return lane.next - 1

    def flush(self) -> None:
        """Goes on with the mail of every call that raised `Unsettled`, and may raise that again."""
        for lane in self._all_lanes():
            with lane.lock:
                lane.flush()

    def close(self) -> None:
        """Flushes and closes its lanes. Their next openings go on from their last numbers."""
        self.flush()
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
