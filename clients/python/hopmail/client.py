"""A connection to a cluster."""

import dataclasses
import os
import time
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from .errors import FeedBreak, HopmailError
from .feeds import FeedPage, page_of
from .filters import Filter, conditions, require_filled
from .holds import Hold, IncompleteHolds, hold_of
from .messages import Json, encode, fields_of, value_in
from .sender import Sender
from .source import Source
from .transport import Transport, quote, with_query

NAME_CHARS = 200
POLL_SECONDS = 0.2
FOLLOW_WAIT_SECONDS = 10
HOLD_WAIT_SECONDS = 5
# A cursor grows with each restore, and proxies refuse a URL of over 8 KiB.
URL_CURSOR_CHARS = 4_000


@dataclasses.dataclass(frozen=True)
class Broadcast:
    """`done` says that each message is in its receiver's mailbox, or has been `returned` since that had retired."""

    id: str
    receivers: int
    sent: int
    returned: int
    done: bool
    couriers: list[str]


def _broadcast(fields: Json) -> Broadcast:
    return Broadcast(**{field.name: fields[field.name] for field in dataclasses.fields(Broadcast)})


def _agent_path(agent: str) -> str:
    if agent in ("", ".", ".."):
        raise ValueError(f"no URL can name the agent {agent!r}")
    return f"/v1/agents/{quote(agent)}"


class Client:
    """Safe for any thread, and across a fork. Each call is repeated, server after server, for up to `timeout` seconds.

    `servers` are HTTPS addresses, such as "10.0.0.1:7401". `credentials` is a folder that the cluster has issued.
    """

    def __init__(self, servers: str | Sequence[str], credentials: str | os.PathLike[str], timeout: float = 60) -> None:
        addresses = servers.split(",") if isinstance(servers, str) else servers
        self._transport = Transport(addresses, Path(credentials).expanduser(), timeout)

    def sender(self, name: str | None = None) -> Sender:
        """The name is the certificate's by default. Another is that name, a slash and anything."""
        return Sender(self._transport, name)

    def era(self) -> int:
        """What a new source begins with. It changes when the cluster is restored."""
        return int(self._transport.call("GET", "/v1/era")["era"])

    def source(self, name: str, era: int, *, create_as: str | None = None, never_restarts: bool = False,
               counts_from: int | None = None) -> Source:
        """The name is as a sender's. With `create_as`, a record for an unknown agent creates one of that type.

        Say `never_restarts` if no position is ever used twice, or else give each record its boot or epoch.
        With neither, sending raises `Unsettled`, and nothing is saved.
        With `counts_from`, each agent's positions rise by one from that number, and every jump is reported.
        """
        # The server's refusal of a whole request would be taken for that of each record.
        for text in (name, name if create_as is None else create_as):
            if not 0 < len(text.encode("utf-16-le")) <= 2 * NAME_CHARS or not text.isprintable() or text[0] == "@":
                raise ValueError(f"{text!r} must be 1 to {NAME_CHARS} printable characters, and not start with @")
        return Source(self._transport, name, int(era), create_as, never_restarts, counts_from)

    def create(self, name: str, type: str, *, host: str | None = None, message: object = None) -> None:
        """Creates an agent, perhaps with a first message. A name is used once, ever."""
        body = {"name": name, "type": type, "host": host, "message": None if message is None else fields_of(message)}
        self._transport.call("POST", "/v1/agents", encode(body), {"Idempotency-Key": uuid.uuid4().hex})

    def inspect(self, agent: str) -> Json:
        """Its host, phase, trail, mailbox and effects."""
        return self._transport.call("GET", _agent_path(agent))

    def state(self, agent: str, *, wait: bool = True) -> dict[str, Any]:
        """Its values by key, after the mail that is saved so far has been handled, or at once without `wait`."""
        answer = self._transport.call("GET", f"{_agent_path(agent)}/state?wait={'true' if wait else 'false'}")
        return {key: value_in(value) for key, value in answer["values"].items()}

    def agents(self, wanted: Filter = Filter(), *, phase: str | None = None, page_size: int = 1_000) -> Iterator[Json]:
        """Describes the agents that match, in name order. It fetches each page when it comes to it."""
        require_filled({"phase": phase})
        return self._pages("/v1/agents", "agents", conditions(wanted, "tag") | {"phase": phase, "limit": page_size})

    def find(self, wanted: Filter = Filter(), *, page_size: int = 50_000) -> list[str]:
        """Names, in order, every agent that matches throughout the call, however it hops."""
        return list(self._pages("/v1/agent-names", "names", conditions(wanted, "tag") | {"limit": page_size}))

    def _pages(self, path: str, field: str, query: Json) -> Iterator[Any]:
        after = ""
        while after is not None:
            page = self._transport.call("GET", with_query(path, query | {"after": after}))
            yield from page[field]
            after = page["next"]

    def broadcast(self, id: str, wanted: Filter, message: object, *, wait: bool = False) -> Broadcast:
        """Sends one message to each agent that matches. A repeat with the same id sends nothing more.

        It returns once the broadcast is saved, or with `wait` once it is done, however long that takes.
        """
        body = encode({"filter": conditions(wanted, "tags"), "message": fields_of(message)})
        broadcast = _broadcast(self._transport.call("PUT", f"/v1/broadcasts/{quote(id)}", body))
        while wait and not broadcast.done:
            time.sleep(POLL_SECONDS)
            try:
                broadcast = self.broadcast_status(id)
            except HopmailError as error:
                if error.code != "timeout":
                    detail = f"the broadcast is saved, but its progress cannot be read: {error.detail}"
                    raise HopmailError(error.code, detail, error.problem, in_doubt=True) from None
        return broadcast

    def broadcast_status(self, id: str) -> Broadcast:
        return _broadcast(self._transport.call("GET", f"/v1/broadcasts/{quote(id)}"))

    def hold(self, reason: str, *, device: str | None = None, host: str | None = None, region: str | None = None,
             everything: bool = False, person: str | None = None) -> Hold:
        """Has the commands that match each name refused, until the hold is released. It needs the right to hold.

        It returns once the hold is in force, or after 5 s, so look at `in_force`.
        """
        body = {"device": device, "host": host, "region": region, "all": everything, "person": person, "reason": reason}
        return hold_of(self._transport.call(
            "POST", "/v1/holds", encode(body), {"Idempotency-Key": uuid.uuid4().hex}, wait=HOLD_WAIT_SECONDS))

    def holds(self) -> list[Hold]:
        """Every hold. If the roster or a depot is silent, it raises `IncompleteHolds` with those that it found."""
        answer = self._transport.call("GET", "/v1/holds")
        holds = [hold_of(status) for status in answer["holds"]]
        if not answer.get("complete", True):
            error = IncompleteHolds("timeout", "the roster or a depot did not answer, so holds may be missing")
            error.holds = holds
            raise error
        return holds

    def release_hold(self, id: str) -> list[int]:
        """Ends a hold. Gives the depots that have yet to confirm that, and may refuse commands meanwhile."""
        require_filled({"id": id})
        era = f"?era={self.era()}" if id == "restore" else ""
        return list(self._transport.call("DELETE", f"/v1/holds/{quote(id)}{era}")["depotsUnconfirmed"])

    def feed(self, name: str, after: str = "start", *, topic: str | None = None, agent: str | None = None,
             prefix: str | None = None, device: str | None = None, limit: int = 1_000, wait: int = 0) -> FeedPage:
        """Reads one page after a cursor, "start" or "end". It waits up to `wait` seconds for a record.

        It raises `FeedBreak` if the feed does not go on from there.
        """
        require_filled({"topic": topic, "agent": agent, "prefix": prefix, "device": device})
        if after == "end" and wait:
            # A repeat of a wait at "end" would skip whatever had come meanwhile.
            after = self.feed(name, after, topic=topic, agent=agent, prefix=prefix, device=device).cursor
        query = {"topic": topic, "agent": agent, "prefix": prefix, "device": device, "limit": limit, "wait": wait}
        path = f"/v1/feeds/{quote(name)}"
        try:
            if len(after) <= URL_CURSOR_CHARS:
                return page_of(self._transport.call("GET", with_query(path, {"after": after, **query}), wait=wait))
            return page_of(self._transport.call("POST", with_query(path, query), encode({"after": after}), wait=wait))
        except HopmailError as error:
            if "cursor" in error.problem:
                raise FeedBreak(error.code, error.detail, error.problem) from None
            raise

    def follow(self, name: str, after: str = "start", *, topic: str | None = None, agent: str | None = None,
               prefix: str | None = None, device: str | None = None, limit: int = 1_000) -> Iterator[FeedPage]:
        """As `feed`, page after page for ever. A page without records still has a cursor that is worth storing."""
        while True:
            page = self.feed(name, after, topic=topic, agent=agent, prefix=prefix, device=device, limit=limit,
                             wait=0 if after == "end" else FOLLOW_WAIT_SECONDS)
            yield page
            after = page.cursor

    def move(self, agent: str, host: str) -> None:
        self._order(agent, "move", encode({"host": host}))

    def pause(self, agent: str) -> None:
        self._order(agent, "pause")

    def resume(self, agent: str) -> None:
        self._order(agent, "resume")

    def retire(self, agent: str) -> None:
        try:
            self._order(agent, "retire")
        except HopmailError as error:
            if error.code == "retired" and agent.rpartition("/")[0] == "broadcast":
                self._retire_couriers(agent)
            raise

    def _retire_couriers(self, coordinator: str) -> None:
        """An earlier stop may have missed them, and a coordinator that has ended has no tag to repeat it with."""
        for courier in self.agents(Filter(prefix=f"{coordinator}/", type="hopmail.Courier")):
            try:
                self._order(courier["name"], "retire")
            except HopmailError as error:
                if error.code != "retired":
                    raise

    def _order(self, agent: str, verb: str, body: bytes | None = None) -> None:
        """It acts once, and never late. It fails with `stale-tag` if another order comes first."""
        headers = {"If-Match": self.inspect(agent)["etag"], "Idempotency-Key": uuid.uuid4().hex}
        self._transport.call("POST", f"{_agent_path(agent)}/{verb}", body, headers)

    def get(self, path: str) -> Json:
        """Reads any other route of the HTTP API, such as "/v1/status"."""
        return self._transport.call("GET", path)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
