"""ops_site's cluster on a port of 23000-23999, with a checked load of numbered, forwarded mail on hopping agents."""

import http.client
import json
import os
import random
import shutil
import threading
import time
from pathlib import Path

import ops_site
from ops_site import CONTROL, Broken, run, tally, until  # noqa: F401

LOST = (OSError, http.client.HTTPException)

RELAY = {"plant.Relay": """
public final class Relay implements Agent {
    public record Tick(long n, String next, String host, String pad) {}
    public record Passed(long n) {}
    static final StateKey<Long> TICKS = StateKey.of("ticks", Long.class), PASSED = StateKey.of("passed", Long.class);
    static final StateKey<String> BAD = StateKey.of("bad", String.class), PAD = StateKey.of("pad", String.class);

    static void count(Turn turn, StateKey<Long> key, long n) {
        long last = turn.get(key, 0L);
        if (n != last + 1 && turn.get(BAD, "").length() < 300) turn.set(BAD, turn.get(BAD, "") + " " + n + " after " + last);
        turn.set(key, n);
    }

    public void onMessage(Turn turn, Message message) {
        if (message.is(Passed.class)) { count(turn, PASSED, message.as(Passed.class).n()); return; }
        Tick tick = message.as(Tick.class);
        count(turn, TICKS, tick.n());
        turn.set(PAD, tick.pad());
        turn.send(tick.next(), new Passed(tick.n()));
        if (!tick.host().isEmpty()) turn.hop(tick.host());
    }
}"""}


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


class Site(ops_site.Site):
    def __init__(self, *arguments, **named):
        super().__init__(*arguments, **named)
        self.port = 23000 + 2 * random.randrange(490)

    def close(self):
        super().close()
        for link in Path("/dev/shm").glob("hopmail-*/*/data"):
            try:
                if os.readlink(link).startswith(f"{self.trial.folder}/"):
                    shutil.rmtree(link.parent, ignore_errors=True)
            except OSError:
                pass

    def said(self, *arguments, **named):
        done = self.trial.cli(*arguments, check=False, **named)
        return done.returncode, " ".join((done.stdout + done.stderr).split())


class Load:
    def __init__(self, site, agents=12, pad=0, pause=0.02):
        self.site, self.trial, self.pad, self.pause = site, site.trial, pad, pause
        self.names = [f"relay-{i}" for i in range(agents)]
        self.acked = dict.fromkeys(self.names, 0)
        self.odd, self.longest, self.stopping = [], 0, False
        self.trial.cli("deploy", self.trial.jar(RELAY))
        time.sleep(1)
        for i, name in enumerate(self.names):
            self.trial.spawn(name, "Relay", site.hosts[i % len(site.hosts)])
        self.lanes = {name: self.trial.api("POST", "/v1/lanes", {"agent": name})["id"] for name in self.names}
        self.threads = [threading.Thread(target=self.write, args=(i,), daemon=True) for i in range(agents)]
        for thread in self.threads:
            thread.start()

    def door(self):
        servers = [name for name in list(self.site.running) if name.startswith("server")] or ["server-0"]
        address = self.site.address(int(random.choice(servers).split("-")[1]))
        return http.client.HTTPSConnection(address, self.site.port + 1, context=self.trial.tls, timeout=20)

    def write(self, index):
        name, line = self.names[index], self.door()
        while not self.stopping:
            n, began = self.acked[name] + 1, time.monotonic()
            host = random.choice(self.site.hosts) if random.random() < 0.2 else ""
            body = json.dumps({"kind": "Tick", "value": {
                "n": n, "next": self.names[index - 1], "host": host, "pad": os.urandom(self.pad // 2).hex()}})
            while True:
                try:
                    line.request("PUT", f"/v1/lanes/{self.lanes[name]}/messages/{n}", body, {"Content-Type": "application/json"})
                    answer = line.getresponse()
                    text = answer.read().decode()
                    if answer.status < 300:
                        break
                    self.odd.append((time.strftime("%H:%M:%S"), line.host, answer.status, text[:200]))
                except LOST:
                    pass
                line.close()
                time.sleep(0.2)
                line = self.door()
            self.acked[name] = n
            self.longest = max(self.longest, time.monotonic() - began)
            time.sleep(self.pause)

    def faults(self):
        found = []
        for i, name in enumerate(self.names):
            try:
                state = self.trial.state(name)
            except (Broken, *LOST) as problem:
                found.append(f"{name}: {problem}")
                continue
            want = (self.acked[name], self.acked[self.names[(i + 1) % len(self.names)]], None)
            got = (state.get("ticks", 0), state.get("passed", 0), state.get("bad"))
            if got != want:
                found.append(f"{name}: has {got}, acknowledged {want}")
        return found

    def judge(self, seconds=60):
        self.stopping = True
        deadline = time.monotonic() + seconds
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        if any(thread.is_alive() for thread in self.threads):
            return [f"sends still fail: {self.odd[-1:]}"]
        until(lambda: not self.faults(), seconds, 1)
        return self.faults()
