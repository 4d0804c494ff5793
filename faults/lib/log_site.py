"""A cluster made with `hopmail init`, whose servers and hosts are started and killed one by one."""

import http.client
import json
import os
import random
import shutil
import socket
import sys
import threading
import time
from pathlib import Path

import orders
from trial import Broken, run, until  # noqa: E402,F401

CONTROL = "--control" in sys.argv[2:]

NOTES = {"site.Notes": """
public class Notes implements Agent {
    public record Note(String text) {}
    public record Fill(String key, int bytes) {}
    static final StateKey<String> ALL = StateKey.of("all", String.class);
    public void onMessage(Turn turn, Message message) {
        if (message.is(Fill.class)) {
            turn.set(StateKey.bytes(message.as(Fill.class).key()), Noise.bytes(message.as(Fill.class).bytes()));
        } else {
            turn.set(ALL, turn.get(ALL, "") + message.as(Note.class).text() + " ");
        }
    }
}"""}

RECORDER = {"site.Recorder": """
public class Recorder implements Agent {
    public record Plan(int kept, int bytes, int millis) {}
    static final StateKey<Plan> PLAN = StateKey.of("plan", Plan.class);
    public void onMessage(Turn turn, Message message) {
        Plan plan = message.as(Plan.class);
        turn.set(PLAN, plan);
        for (int i = 0; i < plan.kept(); i++) turn.set(StateKey.bytes("kept-" + i), new byte[1_000_000]);
        turn.setTimer("tick", Duration.ZERO);
    }
    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) {
        Plan plan = turn.get(PLAN, null);
        byte[] trace = new byte[plan.bytes()];
        Arrays.fill(trace, (byte) turn.now().toEpochMilli());
        turn.set(StateKey.bytes("trace"), trace);
        turn.setTimer("tick", Duration.ofMillis(plan.millis()));
    }
}"""}


class Site:
    def __init__(self, trial, servers=3, hosts=1, settings="", named=False):
        self.trial, self.running, self.flags, self.envs, self.lanes = trial, {}, {}, {}, {}
        self.net = f"127.{random.randrange(16, 250)}.{random.randrange(1, 250)}"
        with socket.create_server((f"{self.net}.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.servers = [f"server-{i}" for i in range(servers)]
        self.hosts = [f"host-{i}" for i in range(hosts)]
        trial.env["HOPMAIL_JAVA_OPTS"] = os.environ.get("HOPMAIL_JAVA_OPTS", "-Xmx768m -XX:TieredStopAtLevel=1")
        text = f"group_size = 3\nport = {self.port}\n{settings}\n"
        for i in range(servers):
            text += f'[[machine]]\nname = "core-{i}"\nregion = "north"\n' + f'address = "{self.net}.{i + 1}"\n' * (not named)
        for i in range(hosts):
            text += f'[[machine]]\nname = "sub-{i}"\nregion = "north"\nhosts = 1\n'
        (trial.folder / "machines.toml").write_text(text)
        self.options = trial.env["HOPMAIL_JAVA_OPTS"]
        if named:
            trial.env |= self.names("direct", {})
        trial.cli("init", "machines.toml", "--dir", trial.cluster)
        self.door("server-0")
        trial.tls.check_hostname = not named
        self.header = {"Host": f"core-0:{self.port + 1}"} if named else {}

    def names(self, label, detours):
        """An environment in which machines' names lead to their servers, or by {number: address} to a proxy."""
        file = self.trial.folder / f"{label}.hosts"
        file.write_text(f"127.0.0.1 localhost {socket.gethostname()}\n" + "".join(
            f"{detours.get(i, f'{self.net}.{i + 1}')} core-{i}\n" for i in range(len(self.servers))))
        return {"HOPMAIL_JAVA_OPTS": f"{self.options} -Djdk.net.hosts.file={file}"}

    def folder(self, name):
        return self.trial.cluster / "machines" / name.replace("server", "core").replace("host", "sub")

    def data(self, name):
        return self.folder(name) / "data" / name

    def door(self, name):
        self.trial.door(f"{self.net}.{int(name.split('-')[1]) + 1}", self.port + 1)

    def start(self, *names):
        for name in names:
            usual = self.trial.env
            self.trial.env = usual | self.envs.get(name, {})
            self.running[name] = self.trial.background(
                name.split("-")[0], name, "--dir", self.folder(name), *self.flags.get(name, []))
            self.trial.env = usual

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def signal(self, name, number):
        self.running[name].send_signal(number)

    def forget_memory(self, name):
        """What a reboot of its machine does to a server's restart evidence."""
        for folder in Path("/dev/shm").glob("hopmail-*/*"):
            try:
                if os.readlink(folder / "data") == str(self.data(name).resolve()):
                    shutil.rmtree(folder)
            except OSError:
                pass

    def call(self, method, path, body=None, timeout=20):
        """Gives (status, answer). The status is 0 if there was no answer."""
        link = http.client.HTTPSConnection(self.trial.address, self.trial.port, context=self.trial.tls, timeout=timeout)
        try:
            status, text = orders.exchange(link, method, path, None if body is None else json.dumps(body),
                                           self.header | ({"Content-Type": "application/json"} if body is not None else {}))
            return status, json.loads(text) if text[:1] == b"{" else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def groups(self):
        return self.status().get("groups", [])

    def whole(self):
        return self.trial.cli("status", check=False).returncode == 0

    def form(self):
        self.start(*self.servers, *self.hosts)
        self.await_whole()
        return self

    def await_whole(self, seconds=120):
        if not until(self.whole, seconds):
            raise Broken("the cluster is not whole: " + self.trial.cli("status", check=False).stdout)

    def crew(self, name="crew", host="host-0"):
        if not self.lanes and not self.trial.jars:
            self.trial.cli("deploy", self.trial.jar(NOTES))
        if not until(lambda: self.call("POST", "/v1/agents", dict(name=name, type="Notes", host=host))[0] in (201, 409), 30):
            raise Broken(f"cannot create {name}")

    def send(self, agent, kind, value, seconds=30):
        """Whether the message was acknowledged in time. It is repeated under its number until then."""
        def attempt():
            if agent not in self.lanes:
                status, lane = self.call("POST", "/v1/lanes", dict(agent=agent), 5)
                if status != 201:
                    return False
                self.lanes[agent] = lane
            lane = self.lanes[agent]
            status, _ = self.call("PUT", f"/v1/lanes/{lane['id']}/messages/{lane['next']}", dict(kind=kind, value=value), 5)
            lane["next"] += status in (200, 201)
            return status in (200, 201)
        return until(attempt, seconds)

    def note(self, agent, text, seconds=30):
        return self.send(agent, "Note", dict(text=text), seconds)

    def notes(self, agent, seconds=30):
        """What the agent has noted, or None if it cannot be read in time."""
        def attempt():
            status, state = self.call("GET", f"/v1/agents/{agent}/state", timeout=8)
            return status == 200 and state
        state = until(attempt, seconds)
        return state["values"].get("all", {}).get("value", "").split() if state else None


class Line:
    """Carries connections from one loopback address to another, each way at no more than `rate` bytes a second."""

    def __init__(self):
        self.rate, self.open = None, threading.Event()
        self.open.set()

    def carry(self, near, far):
        listener = socket.create_server(near)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        threading.Thread(target=self.accept, args=(listener, far), daemon=True).start()

    def accept(self, listener, far):
        while True:
            one, _ = listener.accept()
            other = socket.socket()
            other.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            if other.connect_ex(far):
                one.close(), other.close()
                continue
            for ends in ((one, other), (other, one)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(8192 if self.rate else 1 << 18):
                self.open.wait()
                sink.sendall(data)
                if rate := self.rate:
                    time.sleep(len(data) / rate)
        except OSError:
            pass
        for end in (source, sink):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()


def quiet_and_busy(trial, millis):
    """Three servers, of which server-2 is behind the line that this gives, and has been down while the log was recycled.

    host-0's depot holds 16 MB and writes a few bytes five times a second. host-1's writes 1 MB every so many milliseconds.
    """
    site, line = Site(trial, hosts=2, settings="district_size = 1", named=True), Line()
    for i in range(3):
        line.carry((f"{site.net}.{101 + i}", site.port), (f"{site.net}.{i + 1}", site.port))
        detours = {2: f"{site.net}.103"} if i < 2 else {0: f"{site.net}.101", 1: f"{site.net}.102"}
        site.envs[f"server-{i}"] = site.names(f"server-{i}", detours)
        site.flags[f"server-{i}"] = ["--listen", f"{site.net}.{i + 1}:{site.port}", "--http", f"{site.net}.{i + 1}:{site.port + 1}"]
    site.form()
    trial.cli("deploy", trial.jar(RECORDER))
    site.kill("server-2")
    plans = {"quiet": dict(kept=16, bytes=10, millis=200), "busy": dict(kept=0, bytes=1_000_000, millis=millis)}
    for (name, plan), host in zip(plans.items(), site.hosts):
        until(lambda: site.call("POST", "/v1/agents", dict(name=name, type="Recorder", host=host))[0] in (201, 409), 30)
        if not site.send(name, "Plan", plan):
            raise Broken(f"cannot start {name}")

    def recycled(name):
        return not list((site.data(name) / "wal").glob("000000000001-*.log"))

    if not until(lambda: recycled("server-0") and recycled("server-1"), 90, 1):
        raise Broken("the log was not recycled")
    return site, line
