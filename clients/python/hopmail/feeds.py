"""What a feed gives."""

import dataclasses
import datetime

from .messages import Json, Message, value_in


@dataclasses.dataclass(frozen=True)
class FeedRecord:
    """`partition` and `offset` are its place in its feed. `sequence` rises from each of an agent's to the next."""

    feed: str
    partition: int
    offset: int
    agent: str
    sequence: int
    time: datetime.datetime
    topic: str
    device: str
    details: dict[str, str]
    message: Message | None
    cause: Json | None


@dataclasses.dataclass(frozen=True)
class FeedPage:
    """Store `cursor` together with what you make of the records, and each is then handled once."""

    records: list[FeedRecord]
    cursor: str
    more: bool


def _time(text: str) -> datetime.datetime:
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00"))


def _record(fields: Json) -> FeedRecord:
    message = Message(fields["kind"], value_in(fields)) if "kind" in fields else None
    return FeedRecord(fields["feed"], fields["partition"], fields["offset"], fields["agent"], fields["sequence"],
                      _time(fields["time"]), fields["topic"], fields["device"], fields["details"], message,
                      fields["cause"])


def page_of(fields: Json) -> FeedPage:
    return FeedPage([_record(record) for record in fields["records"]], fields["cursor"], fields["more"])
