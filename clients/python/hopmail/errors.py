"""What calls raise."""

from typing import TYPE_CHECKING

from .messages import Json

if TYPE_CHECKING:
    from .sender import Receipt
    from .source import Record


class HopmailError(Exception):
    """A call was refused, or had no answer in time.

    `code` is one of the HTTP API's, or `unsettled`, `forked` or `untrusted`. `problem` is the whole answer if there was
    one. `in_doubt` says that the call may have taken effect all the same. `saved` is how many of a sender's messages,
    from the first on, are known saved.
    """

    def __init__(self, code: str, detail: str, problem: Json | None = None, in_doubt: bool = False) -> None:
        # Pickle rebuilds an exception from these, as when it leaves a process pool.
        super().__init__(code, detail, problem, in_doubt)
        self.code = code
        self.detail = detail
        self.problem = problem or {}
        self.in_doubt = in_doubt
        self.saved = 0

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class Unsettled(HopmailError):
    """Mail has not been acknowledged, and may yet be saved. Do not send it again: call `flush` until that returns."""


class PartlySent(HopmailError):
    """`send_many` failed for some agents.

    `receipts` has an entry for each message, which is None unless it is known saved. `failures` has, for each of those
    agents, the error that `send_all` would have raised. If one is `Unsettled`, call `flush` and do not send it again.
    """

    receipts: list["Receipt | None"]
    failures: dict[str, HopmailError]

    @classmethod
    def of(cls, receipts: list["Receipt | None"], failures: dict[str, HopmailError]) -> "PartlySent":
        agent, first = next(iter(failures.items()))
        others = f", and so did mail to {len(failures) - 1} more" if len(failures) > 1 else ""
        error = cls("partly-sent", f"mail to {agent} failed ({first}){others}",
                    in_doubt=any(failure.in_doubt for failure in failures.values()))
        error.receipts, error.failures = receipts, failures
        error.saved = receipts.index(None) if None in receipts else len(receipts)
        return error


class DeadLetters(HopmailError):
    """These of a source's `records` can never be delivered, each for its reason. The call's others are saved."""

    records: list[tuple["Record", HopmailError]]


class FeedBreak(HopmailError):
    """A feed does not go on from a cursor: `gap` if records were trimmed unread, or `went-back` after a restore."""

    @property
    def cursor(self) -> str:
        """Where to go on from, once the break has been dealt with."""
        return str(self.problem["cursor"])

    @property
    def count(self) -> int:
        """How many records were missed, or were read from the lost future."""
        return int(self.problem["count"])
