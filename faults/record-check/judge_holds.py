"""The checks of what `holds.py` records, and of the commands that holds and unknown outcomes stop."""
import re

HOLDS, STOPS = LINES = ["E28: no command lands unlisted under a hold that is in force",
                        "E29: a command is stopped only by a hold or an unknown outcome at its device"]
NAMED = re.compile(r"(?:stopped|withdrawn) by (?:hold h-\w+ on [^(]*\(.*?: (permit \d+)\)|the unknown outcome of (\S+),)")


def stopped(outcome):
    return bool(NAMED.match(outcome["info"]))


class HoldChecks:
    def holds(self):
        released = {}
        for e in self.of["unhold"]:
            released[e["id"]] = min(e["t0"], released.get(e["id"], e["t0"]))
        acts = [c for c in self.of["device"] if c["acted"] and "key" in c]
        for e in (e for e in self.of["hold"] if e["inForce"]):
            scope, listed, end = e["hold"]["scope"], {attempt["command"] for attempt in e["attempts"]}, released.get(e["hold"]["id"], float("inf"))
            landed = [c for c in acts if e["t1"] < c["t1"] < end and scope["device"] in ("", c["device"]) and scope["host"] in ("", c["host"])]
            self.need(HOLDS, all(c["key"] in listed for c in landed), lambda: f"a device acted under {e}: {landed}")
        devices = {out[2]: out[4] for history in self.history.values() for e in history for out in e["outs"] if out[0] == "fx"}
        permits = {e["reason"]: e["device"] for e in self.of["holding"]}
        outcomes = [e for history in self.history.values() for e in history if e["kind"] == "outcome"]
        unknown = {e["id"] for e in outcomes if e["src"] == "UNKNOWN"}
        for e in filter(stopped, outcomes):
            permit, other = NAMED.match(e["info"]).groups()
            device = devices.get(e["id"])
            # The log of an agent that has retired may not have been read to its end.
            fine = permits.get(permit) in ("", device) if permit else other not in devices or devices[other] == device and (other in unknown or not self.rested or other[:2] == "m-")
            self.need(STOPS, fine and e["src"] in ("REFUSED", "UNKNOWN"), lambda: f"stopped without cause: {e}")
            self.counts["commands stopped by " + ("holds" if permit else "unknown outcomes")] += 1


def plant_holds(events, judge, wanted):
    call = next(e for e in judge.of["device"] if e["acted"] and "key" in e)
    hold = dict(id="planted-hold", scope=dict(device=call["device"], host=""))
    events.append(dict(t="hold", hold=hold, inForce=True, attempts=[], t0=0, t1=call["t1"] - 1))
    wanted["acted under a hold"] = (HOLDS, "planted-hold")
