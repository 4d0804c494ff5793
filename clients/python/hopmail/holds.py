"""Devices that an operator has put off limits."""

import dataclasses

from .errors import HopmailError
from .messages import Json


@dataclasses.dataclass(frozen=True)
class Hold:
    """A hold, and how far it has got. An empty `device`, `host` or `region` stands for any.

    Until `in_force`, the `pending_hosts` may still start commands. `attempts` began earlier, and may still land.
    A very long list of holds names only some of each, and counts the rest as omitted.
    """

    id: str
    device: str
    host: str
    region: str
    person: str
    reason: str
    placed: str
    in_force: bool
    pending_hosts: list[str]
    depots_lacking: list[int]
    roster_has_it: bool
    attempts: list[Json]
    pending_hosts_omitted: int = 0
    attempts_omitted: int = 0


class IncompleteHolds(HopmailError):
    """The roster or a depot did not answer. Others than these `holds` may be in force, and these may be released."""

    holds: list[Hold]


def hold_of(status: Json) -> Hold:
    hold = status["hold"]
    scope = hold["scope"]
    return Hold(hold["id"], scope["device"], scope["host"], scope["region"], hold["person"], hold["reason"],
                hold["placed"], status["inForce"], status["pendingHosts"], status["depotsLacking"],
                status["rosterHasIt"], status["attempts"], status.get("pendingHostsOmitted", 0),
                status.get("attemptsOmitted", 0))
