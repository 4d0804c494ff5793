"""Opens, posts in and closes many lanes with each request.

The caller holds the locks of those that it opens or posts in.
"""

import abc
import collections
import random
import time
from collections.abc import Callable, Iterable

from .errors import HopmailError
from .lane import Lane, has_ended
from .messages import BATCH_BYTES, Json, batch_body, encode
from .transport import FIRST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS, Transport, leaves_doubt, may_pass

REQUEST_LANES = 1000
# A request ends with the lane that reaches this. The gateway takes 4,000.
REQUEST_MESSAGES = 2000
# A request that fails so has not been judged, and any other would fare no better.
UNREACHABLE = ("timeout", "untrusted")


class _Job(abc.ABC):
    """The same work in many lanes, each of which is repeated and fails by itself."""

    route: str

    def __init__(self, transport: Transport, fields: Json, headers: dict[str, str]) -> None:
        self._transport = transport
        self._fields = fields
        # A server otherwise waits for its slowest lane, and the others' answers could come too late.
        self._headers = headers | {"Prefer": f"wait={max(1, int(transport.timeout / 3))}"}
        self._failures: dict[Lane, HopmailError] = {}
        self._deadlines: dict[Lane, float] = {}
        self._due: collections.deque[Lane] = collections.deque()
        self._refused: list[Lane] = []

    @abc.abstractmethod
    def _entry(self, lane: Lane) -> tuple[bytes, int]:
        """The lane's part of a request, and the number of messages in it."""

    @abc.abstractmethod
    def _alone(self, lane: Lane) -> None:
        """Does the work by the route for one lane."""

    def _answered(self, lane: Lane, answer: Json) -> bool:
        """Says whether the lane has more to ask."""
        return False

    def _turned_down(self, lane: Lane, problem: Json, in_doubt: bool) -> bool:
        """Says whether the lane now has something else to ask."""
        return False

    def _explain(self, lane: Lane, error: HopmailError) -> HopmailError:
        return error

    def run(self, lanes: Iterable[Lane], meanwhile: Callable[[], None] = lambda: None) -> dict[Lane, HopmailError]:
        """Gives the lanes that failed. One that is refused for now waits for all others, and for `meanwhile`."""
        self._due.extend(lanes)
        pause = FIRST_PAUSE_SECONDS
        while self._due or self._refused:
            if not self._due:
                meanwhile()
                time.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
                self._due, self._refused = collections.deque(self._refused), []
            self._request()
        return self._failures

    def _request(self) -> None:
        entries: dict[Lane, bytes] = {}
        size = messages = 0
        while self._due and len(entries) < REQUEST_LANES and messages < REQUEST_MESSAGES and size < BATCH_BYTES:
            lane = self._due.popleft()
            entries[lane], count = self._entry(lane)
            size += len(entries[lane])
            messages += count
        body = batch_body(self._fields, list(entries.values()), "lanes")
        deadline = time.monotonic() + self._transport.timeout
        try:
            answer, in_doubt = self._transport.exchange("POST", self.route, body, self._headers)
        except HopmailError as error:
            for lane in entries:
                self._turned_down(lane, {}, error.in_doubt)
            self._one_by_one(collections.deque(entries), error)
            return
        for lane, result in zip(entries, answer["results"], strict=True):
            if problem := result.get("problem"):
                self._judge(lane, problem, in_doubt or leaves_doubt(problem), deadline)
            else:
                self._deadlines.pop(lane, None)
                if self._answered(lane, result.get("answer", {})):
                    self._due.append(lane)

    def _judge(self, lane: Lane, problem: Json, in_doubt: bool, deadline: float) -> None:
        if self._turned_down(lane, problem, in_doubt):
            self._due.append(lane)
        elif not may_pass(problem):
            self._fail(lane, problem["code"], problem["detail"], problem)
        elif time.monotonic() < self._deadlines.setdefault(lane, deadline):
            self._refused.append(lane)
        else:
            cause = f"{problem['code']}: {problem['detail']}"
            self._fail(lane, "timeout", f"no success in {self._transport.timeout:g} s. {cause}")

    def _one_by_one(self, lanes: collections.deque[Lane], error: HopmailError) -> None:
        """One bad message may have had the whole request refused, and a server of 0.6.0 lacks the route."""
        if error.code in UNREACHABLE:
            for lane in *lanes, *self._due, *self._refused:
                self._fail(lane, error.code, error.detail)
            self._due.clear()
            self._refused.clear()
            return
        while lanes:
            lane = lanes.popleft()
            try:
                self._alone(lane)
            except HopmailError as own:
                self._failures[lane] = own
                if own.code in UNREACHABLE:
                    # One request for the rest shows whether that was only this lane's trouble.
                    self._due.extend(lanes)
                    return

    def _fail(self, lane: Lane, code: str, detail: str, problem: Json | None = None) -> None:
        self._failures[lane] = self._explain(lane, HopmailError(code, detail, problem))


class Opening(_Job):
    route = "/v1/lanes/open"

    def __init__(self, transport: Transport, sender: str | None, opening_key: str) -> None:
        super().__init__(transport, {"sender": sender}, {"Idempotency-Key": opening_key})

    def _entry(self, lane: Lane) -> tuple[bytes, int]:
        return encode({"agent": lane.agent} | ({"ifMatch": lane.replaces} if lane.replaces else {})), 0

    def _alone(self, lane: Lane) -> None:
        lane.open()

    def _answered(self, lane: Lane, answer: Json) -> bool:
        lane.opened(answer)
        return False

    def _turned_down(self, lane: Lane, problem: Json, in_doubt: bool) -> bool:
        lane.replaces = problem.get("etag", lane.replaces)
        return "etag" in problem


class Posting(_Job):
    route = "/v1/lanes/send"

    def __init__(self, transport: Transport, headers: dict[str, str]) -> None:
        super().__init__(transport, {}, headers)
        self._risked_before: dict[Lane, int] = {}

    def _entry(self, lane: Lane) -> tuple[bytes, int]:
        self._risked_before[lane] = lane.mail.risked
        batch = lane.mail.risk_batch()
        return batch_body({"id": lane.id, "first": lane.mail.next}, batch), len(batch)

    def _alone(self, lane: Lane) -> None:
        lane.post()

    def _answered(self, lane: Lane, answer: Json) -> bool:
        lane.mail.saved = lane.mail.risked
        return lane.mail.waiting

    def _turned_down(self, lane: Lane, problem: Json, in_doubt: bool) -> bool:
        lane.mail.learn(problem)
        if not in_doubt:
            lane.mail.risked = self._risked_before[lane]
        return False

    def _explain(self, lane: Lane, error: HopmailError) -> HopmailError:
        return lane.mail.explain(error)


class Closing(_Job):
    route = "/v1/lanes/close"

    def __init__(self, transport: Transport) -> None:
        super().__init__(transport, {}, {})

    def run(self, lanes: Iterable[Lane], meanwhile: Callable[[], None] = lambda: None) -> dict[Lane, HopmailError]:
        return {lane: error for lane, error in super().run(lanes, meanwhile).items() if not has_ended(error)}

    def _entry(self, lane: Lane) -> tuple[bytes, int]:
        return encode({"id": lane.id}), 0

    def _alone(self, lane: Lane) -> None:
        lane.close()
