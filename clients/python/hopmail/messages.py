"""Messages, and their form in JSON."""

import base64
import dataclasses
import json
import uuid
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

Json = dict[str, Any]

BATCH_BYTES = 1 << 20
# `json` can write a Decimal only as a string. This marks the quotes that must then go.
_NUMBER = uuid.uuid4().hex


@dataclasses.dataclass(frozen=True)
class Message:
    """`kind` is the simple name of the Java class that the agent expects. `value` is JSON data, or bytes."""

    kind: str
    value: Any = dataclasses.field(default_factory=dict)


def encode(data: object) -> bytes:
    text = _ENCODER.encode(data)
    return text.replace(f'"{_NUMBER}', "").replace(f'{_NUMBER}"', "").encode()


def _marked(value: object) -> str:
    if not isinstance(value, Decimal):
        raise TypeError(f"a {type(value).__name__} has no form in JSON")
    if not value.is_finite():
        raise ValueError(f"{value} has no form in JSON")
    return f"{_NUMBER}{value}{_NUMBER}"


_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_marked)


def decode(text: bytes) -> Json:
    answer: Json = json.loads(text, parse_float=_number)
    return answer


def _number(text: str) -> float | Decimal:
    nearest, exact = float(text), Decimal(text)
    return nearest if Decimal(repr(nearest)) == exact else exact


def fields_of(message: object) -> Json:
    """Takes a `Message`, bytes, or an instance of a dataclass that is named after the message's kind."""
    if isinstance(message, bytes):
        message = Message("", message)
    if isinstance(message, Message):
        if isinstance(message.value, bytes):
            return {"kind": message.kind, "base64": base64.b64encode(message.value).decode()}
        return {"kind": message.kind, "value": message.value}
    if dataclasses.is_dataclass(message) and not isinstance(message, type):
        return {"kind": type(message).__name__, "value": dataclasses.asdict(message)}
    raise TypeError(f"a message must be Message(kind, value), a dataclass or bytes, not {type(message).__name__}")


def value_in(fields: Json) -> Any:
    return base64.b64decode(fields["base64"]) if "base64" in fields else fields.get("value")


def first_batch(encoded: Iterable[bytes], most: int) -> list[bytes]:
    """As many of these as one request should carry, and at least one."""
    batch: list[bytes] = []
    size = 0
    for message in encoded:
        size += len(message)
        if len(batch) == most or (batch and size > BATCH_BYTES):
            break
        batch.append(message)
    return batch


def batch_body(fields: Json, batch: list[bytes], name: str = "messages") -> bytes:
    """Messages are encoded once, so that a repeat is the same even if the caller has changed its objects."""
    return encode(fields | {name: []})[:-2] + b",".join(batch) + b"]}"
