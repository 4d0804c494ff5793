"""Takes backups while the faults go on, verifies each afterwards, and restores the last. It records all that, and judges nothing."""
import json, random, threading, traceback
from cluster import Stall, now
from load import CREWS, PLAIN, op


class Backups:
    def __init__(self, cluster, load, record, seed):
        self.c, self.load, self.record, self.rng = cluster, load, record, random.Random(f"{seed}backups")
        self.folder, self.cuts, self.over = cluster.work / "backup-cuts", [], threading.Event()
        self.thread = threading.Thread(target=self.keep_taking, daemon=True)

    def keep_taking(self):
        try:
            while not self.over.wait(self.rng.uniform(5, 20)):
                self.take()
        except Exception:
            self.record(t="bug", detail=traceback.format_exc())

    def stop(self):
        self.over.set()
        self.thread.join()

    def cli(self, *args):
        return self.c.cli(*args, "--dir", self.c.dir, "--seeds", self.c.seeds())

    def take(self):
        t0 = now()
        rc, out = self.cli("backup", self.folder, "--json", "--alert-after", "0s")
        cut = None if rc else json.loads(out)["cut"]
        self.record(t="backup", cut=cut, rc=rc, t0=t0, t1=now())
        self.cuts += [cut] * (not rc)
        return not rc

    def verify(self):
        def one(cut):
            self.record(t="verified", cut=cut, rc=self.c.cli("backup", "verify", self.folder, "--cut", cut)[0])

        list(self.load.racers.map(one, self.cuts))

    def restore(self, come_to_rest):
        """Goes back to the last cut, and lets the agents do again all that it holds. Only then does the operator unlock."""
        c, load = self.c, self.load
        writer, tag = load.writer("restored"), c.until(lambda: load.etag(PLAIN[0]), 60, "a tag")
        lane = c.until(lambda: writer.lane(PLAIN[0]), 60, "a lane")
        self.record(t="restore", cut=self.cuts[-1], t0=now())
        if self.cli("restore", self.folder, "--cut", self.cuts[-1])[0]:
            raise Stall("hopmail restore failed")
        c.await_whole(hosts=True)
        load.go_back()
        load.late_order(PLAIN[0], "pause", tag)
        writer.post(PLAIN[0], lane, lane["next"], [writer.job()], 8, kind="old_lane")
        load.cancel_distant_timers()
        come_to_rest()
        self.record(t="locks", **c.until(lambda: not (locks := c.admin("GET", "/v1/locks"))["unreported"] and locks, 60, "every host's report"))

        def obeyed(connector, device):
            before, host = len(load.devices.acted), self.rng.choice(c.hosts)
            writer.send(CREWS[0], [writer.job([op("hop", host), op("fx", connector, device, at=host if connector == "lids" else None)])], 4)
            come_to_rest()
            return len(load.devices.acted) > before

        c.until(lambda: obeyed("lids", "unused"), 60, "a device that was never commanded to work")
        self.record(t="unlock", t0=now())
        c.admin("POST", "/v1/unlock", dict(all=True, writeOff=True))
        c.until(lambda: obeyed("ids", "d0"), 60, "an unlocked device to work")
