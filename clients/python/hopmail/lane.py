"""One sender's mail to one agent, and what is known of its fate."""

import dataclasses
import threading

from .errors import HopmailError, Unsettled
from .messages import Json, batch_body, encode, first_batch
from .transport import Transport, may_pass

LANE_WINDOW = 256


@dataclasses.dataclass
class Mail:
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

    def risk_batch(self) -> list[bytes]:
        """Gives the messages for the next request, which are in doubt from now on."""
        batch = first_batch(self.messages[self.saved:self.saved + LANE_WINDOW], LANE_WINDOW)
        self.risked = self.saved + len(batch)
        return batch

    def learn(self, problem: Json) -> None:
        """A batch may be saved in part, and its repeat then refused as a whole."""
        self.saved = max(self.saved, problem.get("number", 0) - self.first)

    def explain(self, error: HopmailError) -> HopmailError:
        """Makes a request's last error say what became of the mail."""
        error.in_doubt = self.in_doubt
        if error.code == "timeout":
            error = Unsettled(error.code, error.detail, in_doubt=True)
        error.saved = self.saved
        return error


class Lane:
    """Its users hold its lock."""

    def __init__(self, transport: Transport, sender: str | None, agent: str, opening_key: str) -> None:
        self.lock = threading.Lock()
        self.agent = agent
        self.id = ""
        self.mail = Mail(0)
        # The tag of another sender's opening, which this one's is to replace.
        self.replaces: str | None = None
        # What ended mail that had outlived its call. It is kept, since nothing says which flush is that caller's.
        self.failure: HopmailError | None = None
        self.failure_told = False
        self._transport = transport
        self._sender = sender
        self._opening_key = opening_key

    @property
    def path(self) -> str:
        return f"/v1/lanes/{self.id}"

    def open(self) -> None:
        """Takes the lane over only once, so that a sender which has been fenced cannot fence its successor."""
        if self.failure or (self.mail.in_doubt and not self.mail.waiting):
            raise HopmailError("fenced", "earlier mail was left in doubt; make a new sender, and read its last_number")
        while not self.id:
            body = encode({"agent": self.agent, "sender": self._sender})
            headers = {"Idempotency-Key": self._opening_key} | ({"If-Match": self.replaces} if self.replaces else {})
            try:
                self.opened(self._transport.call("POST", "/v1/lanes", body, headers))
            except HopmailError as refusal:
                if "etag" not in refusal.problem:
                    refusal.in_doubt = False
                    raise
                self.replaces = refusal.problem["etag"]

    def opened(self, answer: Json) -> None:
        self.mail = Mail(answer["next"])
        self.id = answer["id"]

    def accept(self, messages: list[bytes], headers: dict[str, str]) -> None:
        """Numbers the messages, which then wait to be posted."""
        self.open()
        if self.mail.waiting:
            raise HopmailError("unsettled", f"earlier mail to {self.agent} may yet be saved; call flush() first")
        self.mail = Mail(self.mail.next, messages, headers)

    def end_call(self, error: HopmailError | None) -> None:
        """Only unsettled mail outlives the call that sent it."""
        if not isinstance(error, Unsettled):
            self.mail.messages = []

    def send(self, messages: list[bytes], headers: dict[str, str]) -> range:
        self.accept(messages, headers)
        try:
            self.post()
        except HopmailError as error:
            self.end_call(error)
            raise
        return range(self.mail.first, self.mail.next)

    def settle(self) -> None:
        try:
            if not self.failure:
                self.post()
        except Unsettled:
            raise
        except HopmailError as error:
            self.failure = error

    def post(self) -> None:
        mail = self.mail

        def repeats(problem: Json) -> bool:
            mail.learn(problem)
            return may_pass(problem)

        while mail.waiting:
            earlier = mail.risked
            body = batch_body({"first": mail.next}, mail.risk_batch())
            try:
                self._transport.call("POST", f"{self.path}/messages", body, mail.headers, repeats=repeats)
            except HopmailError as error:
                if not error.in_doubt:
                    mail.risked = earlier
                raise mail.explain(error) from None
            mail.saved = mail.risked
        mail.messages = []

    def close(self) -> None:
        try:
            self._transport.call("DELETE", self.path)
        except HopmailError as refusal:
            if not has_ended(refusal):
                raise


def has_ended(refusal: HopmailError) -> bool:
    """Whether a closing was refused only because there is nothing left to close."""
    return refusal.code in ("fenced", "retired")
