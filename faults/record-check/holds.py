"""A dispatcher who places holds while the faults go on, and releases them again. It records all that, and judges nothing."""
import itertools, random, time
from cluster import now

# The commands of the first minute must be left to run out of time.
DEVICES_ONLY_SECONDS = 90


class Holds:
    def __init__(self, cluster, record, seed):
        self.c, self.record, self.rng = cluster, record, random.Random(f"{seed}holds")
        self.began, self.permits = time.monotonic(), itertools.count()

    def step(self):
        if not self.release_all():
            return
        device, host = dict(device=f"d{self.rng.randrange(3)}"), dict(host=self.rng.choice(self.c.hosts))
        wide = [host, dict(all=True)] if time.monotonic() - self.began > DEVICES_ONLY_SECONDS else []
        scope, reason = self.rng.choice([device, device | host, *wide]), f"permit {next(self.permits)}"
        self.record(t="holding", reason=reason, device=scope.get("device", ""), t0=now())
        status, answer, facts = self.c.call("POST", "/v1/holds", dict(scope, reason=reason), timeout=8)
        if status in (200, 202):
            self.record(t="hold", **answer, **facts)
        time.sleep(self.rng.uniform(0.2, 1.5))
        self.release_all()

    def release_all(self):
        """Says whether there was none."""
        status, answer, _ = self.c.call("GET", "/v1/holds", timeout=5)
        for each in answer.get("holds", []):
            self.record(t="unhold", id=each["hold"]["id"], t0=now())
            era = self.c.call("GET", "/v1/era", timeout=5)[1].get("era", 0)
            self.c.call("DELETE", f"/v1/holds/{each['hold']['id']}?era={era}", timeout=5)
        return status == 200 and not answer["holds"]

    def end(self):
        self.c.until(self.release_all, 60, "every hold to be released")
