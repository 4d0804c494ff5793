"""The checks of what `spools.py` records."""
import json

SPOOLED, GAPS = LINES = ["I16: a spooled event takes effect once, and in order", "I17: a spool reports no gap without a cause"]


def sender(event):
    return f"@device:at-{event['host']}/spool"


class SpoolChecks:
    def spools(self):
        """No spool is full or lost in a run, so a gap excuses nothing. Only a host that has left the cluster may keep events for ever."""
        acked, left, last = {e["id"] for e in self.of["spool_ack"]}, {e["name"] for e in self.of["member"] if e["step"] == "removing"}, {}
        for e in self.of["spool_event"]:
            self.offered[e["id"]] = (e["agent"], sender(e), sender(e), e["number"])
            done, owed = self.applied.get(e["id"], []), e["id"] in acked and self.rested and e["host"] not in left
            self.need(SPOOLED, len(done) == 1 or not done and not owed, lambda: f"{e} took effect {len(done)} times: {done}")
            if done:
                before = last.get((e["host"], e["agent"]))
                self.need(SPOOLED, not before or before["n"] < done[0]["n"], lambda: f"{e} took effect ahead of {before}")
                last[e["host"], e["agent"]] = done[0]
        self.counts["spooled events acknowledged"] = len(acked)
        for gap in (e for history in self.history.values() for e in history if e["kind"] == "gap"):
            told = json.loads(gap["info"])
            torn = any(p["what"] == "SIGKILL" and "at-" + p["name"].rstrip("+") == told["device"] and p["t1"] < gap["seen"] for p in self.of["proc"])
            self.need(GAPS, torn and not told["missed"], lambda: f"a gap, though nothing was lost and no kill can have torn a write: {gap}")
            self.counts["spools' gaps"] += 1


def plant_spools(events, judge, wanted):
    for event in judge.of["spool_event"][:1]:
        events += [dict(event, id="lost-event", host="host-99"), dict(t="spool_ack", id="lost-event")]
        wanted["spooled event lost"] = (SPOOLED, "lost-event")
