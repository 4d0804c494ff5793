"""A contractor whose grant comes and goes, people who approve commands, and a reader of the audit feed. They record each call, and judge nothing."""
import http.client, random, urllib.parse, uuid
from load import PLAIN, op

PREFIX, GUARDED = "a-1", "guarded"
COVERED, UNCOVERED, ASKERS = ["a-1", "a-10", "a-11"], "a-2", PLAIN[5:8]
GRANT = dict(holder="client:contractor", rights=["read", "send"], prefix=PREFIX)


class Rights:
    def __init__(self, load):
        self.load, self.c, self.record, self.rng = load, load.cluster, load.record, random.Random(f"{load.seed}rights")
        self.contractor, self.asker = load.writer("site", "contractor"), load.writer("ask")
        self.prepared, self.granted, self.cursor = False, False, "start"
        self.c.cli("credentials", "issue", "contractor", "--role", "granted", "--dir", self.c.dir, must=True)
        self.c.cli("credentials", "issue", "lead", "--role", "granted", "--dir", self.c.dir, must=True)

    def start(self):
        load = self.load
        load.loop(load.senders, 2, self.administer)
        for pause, step in (0.1, self.work), (0.7, self.ask), (0.5, self.approve), (1, self.read_audit):
            load.loop(load.senders, pause, lambda step=step: self.prepared and step())

    def change(self, path, body):
        """One attempt, with the tag of the roster's last order."""
        try:
            tag = self.c.tag("/v1/bundles", random.choice(self.c.gateways))
        except (KeyError, OSError, http.client.HTTPException):
            tag = {}
        headers = {"If-Match": tag.get("If-Match") or '"none"', "Idempotency-Key": uuid.uuid4().hex}
        status, _, facts = self.c.call("POST", path, body, timeout=8, headers=headers)
        return status // 100 == 2, facts

    def administer(self):
        if self.prepared:
            self.set_grant(not self.granted)
        elif self.load.rejecting:  # The cluster has the level that rights need.
            orders = [("/v1/devices/require-approval", dict(devices=[GUARDED], required=True))]
            orders += [("/v1/rights/grant", dict(holder=f"client:{name}", rights=["approve"])) for name in ("lead", "scada")]
            self.prepared = all(self.change(*order)[0] for order in orders)

    def set_grant(self, granted):
        done, facts = self.change("/v1/rights/grant" if granted else "/v1/rights/remove", GRANT)
        self.record(t="grant" if granted else "ungrant", **facts)
        self.granted = granted if done else self.granted
        return done

    def work(self):
        """It goes on writing on a lane that it has, though it may open no new one."""
        writer, agent = self.contractor, self.rng.choice(COVERED)
        if not writer.send(agent, [writer.job()], 1) and agent in writer.old:
            writer.post(agent, writer.old[agent], writer.old[agent]["next"], [writer.job()])
        self.look(self.rng.choice([agent, agent, UNCOVERED]))

    def look(self, agent):
        facts = self.c.call("GET", f"/v1/agents/{agent}", None, "contractor")[2]
        self.record(t="contractor_look", covered=agent in COVERED, **facts)
        return facts["status"] in (200, 403)

    def ask(self):
        """A command on a client's message has that client's name behind it, and one on a timer has none."""
        command = op("fx", self.rng.choice(["ids", "plain"]), GUARDED, 3000)
        ops = [command] if self.rng.random() < 0.5 else [op("timer", "ask", x=1, then=[command])]
        self.asker.send(self.rng.choice(ASKERS), [self.asker.job(ops)])

    def approve(self):
        """At times the same person approves twice, or the one who asked does."""
        for request in self.c.call("GET", "/v1/approvals", None, "lead", 5)[1].get("requests", []):
            for who in self.rng.choices(["lead", "scada", "admin"], k=self.rng.choice([0, 1, 2])):
                facts = self.c.call("POST", "/v1/approvals", dict(agent=request["agent"], effect=request["effect"]), who)[2]
                self.record(t="approval", who=who, effect=request["effect"], **facts)

    def read_audit(self, crashes=0.1):
        """It stores each cursor with its entries, unless it crashes first. Gives whether it has reached the end."""
        query = urllib.parse.urlencode(dict(after=self.cursor, limit=self.rng.choice([7, 1000])))
        status, answer, _ = self.c.call("GET", f"/v1/audit/feed?{query}", None, "viewer", 5)
        if status != 200 or self.rng.random() < crashes:
            return False
        self.cursor = answer["cursor"]
        self.record(t="audit_page", entries=answer["entries"], gaps=answer["gaps"])
        return not answer["more"]

    def let_lanes_settle(self):
        self.c.until(lambda: self.set_grant(True), 60, "a grant")

    def finish(self):
        """The last backup is older than this removal."""
        self.c.until(lambda: self.set_grant(False), 60, "a grant's removal")
        known = len(self.load.audited)
        self.c.until(lambda: self.read_audit(crashes=0), 60, "the end of the audit feed")
        self.record(t="audit_end", known=known)

    def try_after_restore(self):
        self.c.until(lambda: self.look(COVERED[0]), 60, "an answer to the contractor")
