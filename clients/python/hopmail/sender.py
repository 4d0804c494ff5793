"""Mail that the client numbers itself."""

import contextlib
import dataclasses
import re
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping

from .errors import HopmailError, PartlySent, Unsettled
from .lane import Lane
from .many import Closing, Opening, Posting
from .messages import Message, encode, fields_of, value_in
from .process import ProcessBound
from .transport import Transport

# So few lanes are flushed or closed one at a time.
FEW_LANES = 4
# A server ignores any other, as the standard asks.
TRACEPARENT = re.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}")


@dataclasses.dataclass(frozen=True)
class Receipt:
    """A message is saved under that number, and takes effect exactly once."""

    agent: str
    number: int


@contextlib.contextmanager
def _locked(lanes: Iterable[Lane]) -> Iterator[None]:
    """In one order, so that no two threads wait for each other."""
    with contextlib.ExitStack() as stack:
        for lane in sorted(lanes, key=lambda lane: lane.agent):
            stack.enter_context(lane.lock)
        yield


def _headers(traceparent: str | None) -> dict[str, str]:
    if traceparent and not TRACEPARENT.fullmatch(traceparent):
        raise ValueError(f"{traceparent!r} is no traceparent")
    return {"traceparent": traceparent} if traceparent else {}


class Sender(ProcessBound):
    """Numbers its mail to each agent, and repeats it until it is saved. Safe for any thread of one process.

    Only one live sender may use a name. A newer one fences the older, agent by agent.
    """

    def __init__(self, transport: Transport, name: str | None) -> None:
        super().__init__()
        self._transport = transport
        self._name = name
        self._opening_key = uuid.uuid4().hex
        self._lanes: dict[str, Lane] = {}
        self._lock = threading.Lock()

    def _lane(self, agent: str) -> Lane:
        self._require_own_process()
        with self._lock:
            if agent not in self._lanes:
                self._lanes[agent] = Lane(self._transport, self._name, agent, self._opening_key)
            return self._lanes[agent]

    def _all_lanes(self) -> list[Lane]:
        self._require_own_process()
        with self._lock:
            return list(self._lanes.values())

    def send(self, agent: str, message: object, *, traceparent: str | None = None) -> Receipt:
        """Returns once the message is saved. It is a `Message`, a dataclass named after its kind, or bytes."""
        return self.send_all(agent, [message], traceparent=traceparent)[0]

    def send_all(self, agent: str, messages: Iterable[object], *, traceparent: str | None = None) -> list[Receipt]:
        """Sends them in order and in batches, which is much faster. It is not atomic: see `HopmailError.saved`."""
        encoded = [encode(fields_of(message)) for message in messages]
        headers = _headers(traceparent)
        lane = self._lane(agent)
        with lane.lock:
            numbers = lane.send(encoded, headers)
        return [Receipt(agent, number) for number in numbers]

    def send_many(self, mail: Iterable[tuple[str, object]] | Mapping[str, object], *,
                  traceparent: str | None = None) -> list[Receipt]:
        """Sends each (agent, message) pair, and gives a receipt for each. It is a `send_all` to every agent at once.

        Each agent's messages keep their order. If some agents' fail, it sends the others' and raises `PartlySent`.
        """
        headers = _headers(traceparent)
        messages: dict[Lane, list[bytes]] = {}
        places: list[tuple[Lane, int]] = []
        for agent, message in mail.items() if isinstance(mail, Mapping) else mail:
            if not isinstance(agent, str):
                raise TypeError(f"each pair must be (agent, message), and an agent's name is no {type(agent).__name__}")
            encoded = messages.setdefault(lane := self._lane(agent), [])
            places.append((lane, len(encoded)))
            encoded.append(encode(fields_of(message)))
        with _locked(messages):
            failures = self._send_each(messages, headers)
            receipts = [None if lane in failures and place >= failures[lane].saved
                        else Receipt(lane.agent, lane.mail.first + place) for lane, place in places]
        if failures:
            raise PartlySent.of(receipts, {lane.agent: error for lane, error in failures.items()})
        return [receipt for receipt in receipts if receipt]

    def _send_each(self, messages: dict[Lane, list[bytes]], headers: dict[str, str]) -> dict[Lane, HopmailError]:
        waiting = dict(messages)
        failures: dict[Lane, HopmailError] = {}

        def send_in_open_lanes() -> None:
            failures.update(self._post_each({lane: waiting.pop(lane) for lane in list(waiting) if lane.id}, headers))

        opening = Opening(self._transport, self._name, self._opening_key)
        unopened = opening.run([lane for lane in messages if not lane.id], meanwhile=send_in_open_lanes)
        send_in_open_lanes()
        return unopened | failures

    def _post_each(self, messages: dict[Lane, list[bytes]], headers: dict[str, str]) -> dict[Lane, HopmailError]:
        failures: dict[Lane, HopmailError] = {}
        for lane, encoded in messages.items():
            try:
                lane.accept(encoded, headers)
            except HopmailError as refusal:
                failures[lane] = refusal
        accepted = [lane for lane in messages if lane not in failures]
        failures |= Posting(self._transport, headers).run(accepted)
        for lane in accepted:
            lane.end_call(failures.get(lane))
        return failures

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

    def _settle_together(self, lanes: list[Lane]) -> None:
        with _locked(lanes):
            by_headers: dict[tuple[tuple[str, str], ...], list[Lane]] = {}
            for lane in lanes:
                if lane.mail.waiting and not lane.failure:
                    by_headers.setdefault(tuple(lane.mail.headers.items()), []).append(lane)
            for headers, alike in by_headers.items():
                unsettled = None
                for lane, error in Posting(self._transport, dict(headers)).run(alike).items():
                    if isinstance(error, Unsettled):
                        unsettled = error
                    else:
                        lane.failure = error
                if unsettled:
                    raise unsettled

    def _settle(self, lanes: list[Lane]) -> None:
        if len(waiting := [lane for lane in lanes if lane.mail.waiting]) > FEW_LANES:
            self._settle_together(waiting)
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
        lanes = [lane for lane in self._all_lanes() if lane.id]
        if len(lanes) <= FEW_LANES:
            for lane in lanes:
                lane.close()
        elif failures := Closing(self._transport).run(lanes):
            raise next(iter(failures.values()))

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        # After an error, waiting for the cluster again would hold up the exit and hide the cause. A lane may stay open.
        if error_type is None:
            self.close()
