"""The checks of what `rights.py` records."""
import json
from collections import Counter, defaultdict

REMOVED, APPROVED, AUDIT_FEED = LINES = ["S17 S18 S19: nothing is allowed by a grant that was removed",
                                         "E35: two names stand behind a command that needs approval",
                                         "D10: the audit feed gives each entry once, or a gap"]
NEVER = float("inf")


class RightChecks:
    def grants(self):
        """A call counts if it began after a removal had succeeded, and was answered before anyone asked for the grant again."""
        asked = [e["t0"] for e in self.of["grant"]]
        without = [(0, min(asked, default=NEVER))]
        without += [(e["t1"], min((t for t in asked if t > e["t0"]), default=NEVER)) for e in self.of["ungrant"] if e["status"] // 100 == 2]
        self.counts["grants removed"] = len(without) - 1
        for e in self.always("contractor_look") + [e for e in self.of["open"] + self.of["send"] if e["sender"].startswith("contractor/")]:
            allowed = e["outcome"] in ("saved", "duplicate") if e["t"] == "send" else e["status"] // 100 == 2
            self.counts["calls allowed by a grant"] += allowed
            if not e.get("covered", True) or any(begin < e["t0"] and e["t1"] < end for begin, end in without):
                self.need(REMOVED, not allowed, lambda: f"no grant allowed {e}")
            if e["t"] == "send" and e["status"] == 403:  # The contractor makes one attempt at each message.
                self.need(REMOVED, not self.applied.get(e["id"]), lambda: f"it was forbidden, and applied: {e}")

    def approvals(self):
        given = defaultdict(list)
        for e in (e for e in self.of["approval"] if e["status"] // 100 != 4):
            given[e["effect"]].append(e)
        turns = {out[2]: e for history in self.history.values() for e in history for out in e["outs"] if out[0] == "fx" and out[4] == "guarded"}
        for c in (c for c in self.of["device"] if c.get("key") in turns):
            turn = turns[c["key"]]
            names = {e["who"] for e in given[c["key"]] if e["t0"] < c["t1"]}
            names |= {turn["src"][1:].split("/")[0]} if turn["kind"] == "msg" and turn["src"].startswith("@") else set()
            self.need(APPROVED, len(names) >= 2, lambda: f"only {sorted(names)} stood behind {c}")
        self.counts["commands that needed approval"] = len(turns)

    def audit_feed(self):
        """The feed leaves out what hosts say of themselves."""
        gist = lambda entry: json.dumps([entry.get(key) for key in ("time", "operator", "action", "subject", "detail")])
        read = Counter(gist(entry) for page in self.of["audit_page"] for entry in page["entries"])
        for entry, times in read.items():
            self.need(AUDIT_FEED, times == 1, lambda: f"the feed gave {entry} {times} times")
        for end in self.of["audit_end"]:  # It counts the entries that had been listed before the last read began.
            missed = sum(gap["missed"] for page in self.of["audit_page"] for gap in page["gaps"])
            lacking = [gist(e) for e in self.of["audit"][:end["known"]] if not e["operator"].startswith("host-") and gist(e) not in read]
            self.need(AUDIT_FEED, len(lacking) <= missed, lambda: f"the feed's gaps count {missed} entries, and it lacks {len(lacking)}, such as {lacking[-3:]}")


def plant_rights(events, judge, wanted):
    if judge.of["audit_end"]:
        removed = judge.of["ungrant"][-1]["t1"]
        events.append(dict(t="contractor_look", covered=True, status=200, via="removed-grant", t0=removed + 1, t1=removed + 2))
        wanted["allowed after the removal"] = (REMOVED, "removed-grant")
        events.append(dict(t="audit_page", gaps=[], entries=[dict(time="", operator="", action="read-twice", subject="", detail="")] * 2))
        wanted["audit entry twice"] = (AUDIT_FEED, "read-twice")
    for call in [c for c in judge.of["device"] if c["device"] == "guarded"][:1]:
        events.append(dict(call, t1=0, via="unapproved"))
        wanted["sent before its approval"] = (APPROVED, "unapproved")
