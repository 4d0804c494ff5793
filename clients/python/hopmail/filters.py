"""Choosing agents."""

import dataclasses
from collections.abc import Mapping

from .messages import Json


@dataclasses.dataclass(frozen=True, kw_only=True)
class Filter:
    """An agent must meet every condition that is given. `region` is that of the host which it is on."""

    tags: Mapping[str, str] = dataclasses.field(default_factory=dict)
    region: str | None = None
    host: str | None = None
    type: str | None = None
    prefix: str | None = None


def require_filled(given: Json) -> None:
    """A server takes an empty condition for none, and would answer with everything."""
    for name, value in given.items():
        if value == "":
            raise ValueError(f"a filter's {name} must not be empty")


def conditions(wanted: Filter, tags_as: str) -> Json:
    given = {name: value for name, value in vars(wanted).items() if value is not None and name != "tags"}
    require_filled(given)
    for name in wanted.tags:
        if "=" in name:
            raise ValueError(f"a tag's name must not contain =, as {name} does")
    return given | {tags_as: [f"{name}={value}" for name, value in wanted.tags.items()]}
