"""Bridges that replay a log, readers of feeds, an operator who broadcasts, and a sender of bad mail. They record each call with its answer, and judge nothing."""
import itertools, random, time, urllib.parse
from datetime import datetime, timezone
from cluster import now
from load import ACKS, BUSY, SIFTERS, op

DEAD_LETTERS, TEAMS = ("retired", "invalid", "number-reused", "too-old"), ["red", "blue"]


class Source:
    """A log that grows, and the calls with which any number of bridges send it."""

    def __init__(self, load, name, creates=False):
        self.load, self.name, self.creates = load, f"scada/{name}", creates
        self.rows, self.era, self.ids = [], None, (f"{name}-{i}" for i in itertools.count())
        self.settled = [(0, 0)]  # By when how many rows were settled

    def row(self, agent, position, ops=()):
        job = dict(id=next(self.ids), ops=list(ops))
        return dict(agent=agent, position=position, time=datetime.now(timezone.utc).isoformat(timespec="milliseconds"), kind="Job", value=job)

    def append(self, rng, agent, ops=()):
        row = self.row(agent, (self.rows[-1]["position"] if self.rows else -1) + rng.choice([1, 1, 1, 1000]), ops)
        self.load.record(t="source_row", source=self.name, creates=self.creates, agent=agent, position=row["position"], id=row["value"]["id"])
        self.rows.append(row)
        return row

    def post(self, rows, timeout=3, ahead=(), kind="source_post"):
        """One attempt, perhaps while the rows `ahead` are in another request. Gives whether all are settled."""
        previous = {row["agent"]: row["position"] for row in ahead}
        body = dict(source=self.name, era=self.era, messages=[dict(row, after=previous.pop(row["agent"], None)) for row in rows])
        _, answer, facts = self.load.call("POST", "/v1/mail", body | (dict(createAs="Probe") if self.creates else {}), "scada", timeout)
        said = [receipt.get("code") or receipt.get("outcome", "silent") for receipt in answer.get("receipts") or [answer] * len(rows)]
        self.load.record(t=kind, source=self.name, said=[[row["value"]["id"], word] for row, word in zip(rows, said, strict=True)], **facts)
        return all(word in ACKS + DEAD_LETTERS for word in said)


class Bridge:
    """It often crashes, and starts again from an older offset. At times it has two requests under way."""

    def __init__(self, source, rng):
        self.source, self.rng, self.offset = source, rng, 0

    def step(self):
        rng, source = self.rng, self.source
        if rng.random() < 0.05:
            self.offset = max(0, self.offset - rng.choice([1, 10, 100, 700]))
        rows = source.rows[self.offset:self.offset + 200]
        half, timeout = rng.choice([0, len(rows) // 2]), rng.choice([0.004, 0.3] + [2] * 10)
        second = half and source.load.racers.submit(source.post, rows[half:], timeout, rows[:half])
        if rows and all([source.post(rows[:half or None], timeout), not second or second.result()]):
            self.offset += len(rows)
            source.settled.append((now(), self.offset))

    def finish(self):
        while rows := self.source.rows[self.offset:self.offset + 500]:
            self.source.load.cluster.until(lambda: self.source.post(rows, 10), 90, f"the records of {self.source.name} to be settled")
            self.offset += len(rows)


class Reader:
    """It stores each cursor with its rows, unless it crashes first."""

    def __init__(self, load, name, feed, limits=(3, 100, 5000, 5000), prefix=""):
        self.load, self.name, self.feed, self.limits, self.prefix = load, name, feed, limits, prefix
        self.rng, self.cursor = random.Random(f"{load.seed}{name}"), "start"

    def step(self):
        self.read(self.rng.choice(self.limits), self.rng.randrange(2), stored=self.rng.random() > 0.1)

    def read(self, limit=10_000, wait=0, stored=True):
        """Gives whether it has reached the end."""
        query = urllib.parse.urlencode(dict(after=self.cursor, limit=limit, wait=wait) | (dict(prefix=self.prefix) if self.prefix else {}))
        status, answer, facts = self.load.call("GET", f"/v1/feeds/{self.feed}?{query}", None, "viewer", 5)
        if "cursor" in answer:
            rows = [dict({key: row[key] for key in ("partition", "offset", "agent", "sequence", "topic", "device", "details")},
                         id=row["value"].get("id") if isinstance(row.get("value"), dict) else row.get("value")) for row in answer.get("records", [])]
            self.load.record(t="page", reader=self.name, feed=self.feed, prefix=self.prefix, stored=stored, rows=rows,
                             ranges=answer.get("ranges", []), count=answer.get("count", 0), **facts)
            self.cursor = answer["cursor"] if stored else self.cursor
        return status == 200 and not answer["more"]


class Streams:
    def __init__(self, load):
        self.load, self.c, self.record = load, load.cluster, load.record
        self.sources, self.relay = [Source(load, "journal", creates=True), Source(load, "meters")], Source(load, "relay")
        self.bridges = [Bridge(source, self.random(f"{source.name}{i}")) for source in self.sources for i in range(2)]
        self.readers = [Reader(load, feed, feed) for feed in ("emits", "commands", "agents", "rejects")] + [Reader(load, "narrow", "emits", prefix="hot")]
        self.laggard, self.broadcasts = Reader(load, "laggard", "emits", limits=[20]), {}

    def random(self, name):
        return random.Random(f"{self.load.seed}{name}")

    def prepare(self):
        for command in ("allow scada --create Probe --prefix m-", "feeds --keep emits=1"):  # The second makes the laggard meet gaps.
            self.c.cli(*command.split(), "--dir", self.c.dir, "--seeds", self.c.seeds(), must=True)
        self.take_era()

    def take_era(self):
        era = self.c.admin("GET", "/v1/era")["era"]
        for source in self.sources + [self.relay]:
            source.era = era

    def start(self):
        loop = lambda *args: self.load.loop(self.load.senders, *args)
        for source in self.sources:
            loop(0.04, self.grow, source, self.random(source.name))
        for each in self.bridges + self.readers:
            loop(0.2, each.step)
        loop(3, self.laggard.step)
        loop(0.5, self.count_again, self.random("relay"))
        loop(0.3, self.change_team, self.load.writer("teams"))
        loop(0.1, self.send_bad, self.load.writer("bad"))
        loop(0.7, self.find, self.random("find"))
        loop(2, self.broadcast, self.random("broadcast"), itertools.count())

    def finish(self):
        """Once the senders have stopped."""
        for bridge in self.bridges:
            bridge.finish()
        for name, saved in self.broadcasts.items():
            self.c.until(lambda: self.is_over(name, saved), 120, f"the broadcast {name} to be done")

    def catch_up(self):
        for reader in self.readers + [self.laggard]:
            self.c.until(reader.read, 60, f"the reader {reader.name} to reach the end")

    def go_back(self, began):
        """After a restore to the backup that began then. Each bridge tries its old era, and then rewinds."""
        for source in self.sources:
            row = source.row(BUSY[0], source.rows[-1]["position"] + 1)
            for _ in range(4):  # The first attempts may meet links that the restore has closed.
                source.post([row], 8, kind="source_old_era")
        self.take_era()
        for bridge in self.bridges:
            bridge.offset = max(offset for time, offset in bridge.source.settled if time < began)
        self.broadcasts = {name: saved and saved < began for name, saved in self.broadcasts.items()}
        self.finish()

    def ops(self, rng):
        return rng.choice([[]] * 17 + [[op("send", rng.choice(BUSY), x=2)], [op("fx", "ids", "d1")], [op("throw", "flaky", x=10)]])

    def grow(self, source, rng):
        recent = self.load.recent[-3:]
        agent = rng.choice(recent if recent and rng.random() < 0.12 else BUSY)
        source.append(rng, agent, self.bad_ops(rng) if agent in SIFTERS and rng.random() < 0.3 else self.ops(rng))

    def bad_ops(self, rng):
        """All counts if the turn rejects, and nothing if it throws."""
        work = [op("send", rng.choice(BUSY), x=1), op("timer", "bad", x=1)] + [op("fx", "ids", "d2")] * (rng.random() < 0.1)
        return work + [rng.choice([op("reject"), op("throw", "bad", x=100)])]

    def send_bad(self, writer):
        rng, agent = writer.random, writer.random.choice(SIFTERS)
        if rng.random() < 0.3:
            writer.send(rng.choice(BUSY), [writer.job([op("send", agent, x=2, then=self.bad_ops(rng))])])
            return
        jobs = [writer.job(self.bad_ops(rng)), writer.job() | dict(surplus=1), writer.job([op("throw", "flaky", x=10)])]
        writer.send(agent, rng.sample(jobs, rng.choice([1, 3]))) and writer.reply(agent, 1)

    def count_again(self, rng):
        """A device sends an event, restarts, and sends a new one under a position that it has used."""
        relay, agent = self.relay, rng.choice(BUSY[14:18])
        row = relay.append(rng, agent)
        while not relay.post([row]):
            if self.load.stopping:
                return
        time.sleep(0.002)  # The new event's time is later.
        relay.post([relay.row(agent, rng.choice([old["position"] for old in relay.rows if old["agent"] == agent]))], kind="source_reuse")

    def change_team(self, writer):
        rng = writer.random
        writer.send(rng.choice(BUSY + self.load.recent[-2:] * 4), [writer.job([op("tag", rng.choice(TEAMS * 3 + [None]))])])

    def find(self, rng):
        team = rng.choice(TEAMS)
        status, answer, facts = self.c.call("GET", f"/v1/agent-names?tag=team={team}", None, "viewer")
        status == 200 and self.record(t="found", team=team, names=answer["names"], **facts)

    def broadcast(self, rng, numbers):
        """Some callers give up, some repeat a call that was answered, and some use its id for another message."""
        name, team = f"all-{next(numbers)}", rng.choice(TEAMS)

        def put(kind, mid, timeout):
            body = dict(filter=dict(tags=[f"team={team}"]), message=dict(kind="Job", value=dict(id=mid, ops=[])))
            status, answer, facts = self.c.call("PUT", f"/v1/broadcasts/{name}", body, timeout=timeout)
            self.record(t=kind, id=name, team=team, answer=answer, **facts)
            return status == 200 and facts["t1"]

        self.broadcasts[name] = False
        for _ in range(rng.choice([1, 2, 3])):
            saved = put("broadcast", name, rng.choice([0.004, 0.05, 4, 4, 4]))
            self.broadcasts[name] = self.broadcasts[name] or saved
        if self.broadcasts[name] and rng.random() < 0.2:
            put("broadcast_reuse", "not-" + name, 4)

    def is_over(self, name, saved):
        status, answer, facts = self.c.call("GET", f"/v1/broadcasts/{name}", None, "viewer")
        status == 200 and self.record(t="broadcast_status", id=name, answer=answer, **facts)
        return answer.get("done") or status == 404 and not saved
