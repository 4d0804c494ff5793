"""A cluster whose hosts spool the events of mock relays, with record-check's proxy between its processes if asked."""

import contextlib
import itertools
import json
import random
import re
import shutil
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections import defaultdict

from load_rig import CONTROL, LOST, RELAY, Load, Site, run, say, until  # noqa: F401
from ops_site import old_release  # noqa: F401
from trial import Broken, Wrong  # noqa: F401
from tools_rig import using  # noqa: F401

CONNECTOR = {"plant.Feed": """
import java.io.*; import java.net.Socket; import java.util.concurrent.CompletableFuture;
public final class Feed implements Connector {
    public record Trip(long n) {}
    private final int port;
    public Feed(Map<String, String> settings) { port = Integer.parseInt(settings.get("port")); }
    public boolean storesIds() { return false; }
    public CompletableFuture<Result> perform(Command command) { return CompletableFuture.completedFuture(new Result(false, "no")); }
    public void start(Inlet inlet) {
        Thread.ofPlatform().daemon().start(() -> {
            try (Socket socket = new Socket("127.0.0.1", port)) {
                PrintWriter out = new PrintWriter(socket.getOutputStream(), true);
                out.println(inlet.host());
                new BufferedReader(new InputStreamReader(socket.getInputStream())).lines().map(line -> line.split(" ")).forEach(e ->
                    inlet.spool(e[1]).appendOnce(e[2], Instant.ofEpochMilli(Long.parseLong(e[3])), new Trip(Long.parseLong(e[0])))
                        .thenRun(() -> out.println(e[0])));
            } catch (IOException e) {}
        });
    }
}"""}
FEEDER = {"plant.Feeder": """
public final class Feeder implements Agent {
    public record Trip(long n) {}
    static final StateKey<String> LOG = StateKey.of("log", String.class);
    public void onMessage(Turn turn, Message message) {
        String word = message.is(EventGap.class) ? "GAP(" + message.as(EventGap.class).cause().replace(' ', '_') + ")" : "" + message.as(Trip.class).n();
        turn.set(LOG, turn.get(LOG, "") + " " + word);
    }
}"""}


class Relays:
    """Devices that repeat an event until their host has acknowledged it."""

    def __init__(self):
        self.lock, self.waiting, self.numbers, self.acked = threading.Lock(), defaultdict(dict), itertools.count(1), set()
        self.made = defaultdict(list)
        relays = self

        class Link(socketserver.BaseRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError):
                    relays.serve(self.request)

        self.server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Link)
        self.server.daemon_threads = True
        self.port = self.server.server_address[1]
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def serve(self, link):
        host, sent, text = None, set(), b""
        link.settimeout(0.05)
        while True:
            with self.lock:
                due = [event for event in itertools.islice(self.waiting[host].items(), 12) if event[0] not in sent]
            for number, rest in due:
                sent.add(number)
                link.sendall(f"{number} {rest}\n".encode())
            with contextlib.suppress(TimeoutError):
                if not (more := link.recv(4096)):
                    return
                *lines, text = (text + more).split(b"\n")
                for line in map(bytes.decode, lines):
                    if host is None:
                        host = line
                    else:
                        with self.lock:
                            self.waiting[host].pop(int(line), None)
                            self.acked.add(int(line))

    def report(self, host, device, agent, count=1, wait=30):
        with self.lock:
            numbers = [next(self.numbers) for _ in range(count)]
            self.made[agent] += numbers
            self.waiting[host].update({n: f"{device} {agent} {time.time_ns() // 10**6}" for n in numbers})
        if wait:
            until(lambda: self.acked >= set(numbers), wait)
        return numbers


class Rig(Site):
    def __init__(self, trial, places=("north",) * 3, hosts=("north",) * 2, settings="", proxy=False):
        trial.env["HOPMAIL_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1"
        super().__init__(trial, servers=len(places), hosts=len(hosts))
        self.place, self.builds, self.began = dict(zip(self.servers + self.hosts, places + hosts)), {}, time.monotonic()
        self.relays, self.proxy, self.wired, self.rules = Relays(), None, [], []
        self.feed = trial.jar(CONNECTOR)
        if proxy:
            self.byte = random.randrange(16, 99)
            self.net = f"127.{self.byte}.250"
            script = next(p for p in sys.path if p.endswith("faults/lib")) + "/../record-check/proxy.py"
            self.proxy = subprocess.Popen([sys.executable, "-B", script, str(self.byte), str(self.port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            for node in ["cli", *self.servers, *self.hosts]:
                self.wire(node)
            trial.env = self.env_of("cli")
        text = f"port = {self.port}\n{settings}\n"
        for i, name in enumerate(self.servers):
            text += f'[[machine]]\nname = "m-{name}"\naddress = "{self.public(i)}"\nregion = "{places[i]}"\n'
        for name, region in zip(self.hosts, hosts):
            text += f'[[machine]]\nname = "m-{name}"\nregion = "{region}"\nhosts = 1\n'
        (trial.folder / "machines.toml").write_text(text)
        trial.cli("init", "machines.toml", "--dir", trial.cluster)
        shutil.copytree(trial.cluster / "machines", self.machines)
        self.door(0)

    def public(self, i):
        return f"core-{i}" if self.proxy else self.address(i)

    def door(self, index):
        super().door(index)
        self.trial.tls.check_hostname = False

    @staticmethod
    def index(node):
        kind, _, number = node.partition("-")
        return {"server": 1, "host": 100, "cli": 241}[kind] + int(number or 0)

    def order(self, **order):
        print(json.dumps(order), file=self.proxy.stdin, flush=True)
        assert self.proxy.stdout.readline() == "ok\n"

    def wire(self, node):
        lines = [f"127.{self.byte}.{self.index(node)}.{i + 1} core-{i}" for i in range(60)] + [f"127.0.0.1 localhost {socket.gethostname()}"]
        (self.trial.folder / f"{node}.hosts").write_text("\n".join(lines) + "\n")
        self.wired.append(node)
        self.order(listen=[(self.index(a), self.index(b)) for a in self.wired for b in self.wired if b.startswith("server") and node in (a, b)])

    def env_of(self, node):
        return self.trial.env | {"HOPMAIL_JAVA_OPTS": f"-Xmx512m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file={self.trial.folder}/{node}.hosts"}

    def cut(self, these, those, delay=-1):
        self.rules += [(self.index(x), self.index(y), delay) for a in these for b in those for x, y in ((a, b), (b, a))]
        self.order(rules=self.rules)

    def heal(self, drop=True):
        self.order(rules=[], reset=[rule[:2] for rule in self.rules] * drop)
        self.rules = []

    def start(self, *names):
        for name in names:
            usual = self.trial.env
            if name.startswith("host"):
                self.flags[name] = [f"--connector=feed.{s}" for s in ("class=plant.Feed", f"classpath={self.feed}", f"port={self.relays.port}")]
            elif self.proxy:
                own = self.address(int(name.split("-")[1]))
                self.flags[name] = ["--listen", f"{own}:{self.port}", "--http", f"{own}:{self.port + 1}"]
            if self.proxy:
                self.trial.env = self.env_of(name)
            with using(self.trial, self.builds.get(name, self.trial.checkout)):
                super().start(name)
            self.trial.env = usual
            log = self.running[name].log
            self.running[name].log = log.rename(log.with_name(f"{name}-{log.name}"))

    def restart(self, name, build=None):
        self.trial.stop(self.running.pop(name))
        if build:
            self.builds[name] = build
        self.start(name)

    def add_at(self, place, *flags, start=True):
        index = len(self.servers)
        name = f"server-{index}"
        if self.proxy:
            self.wire(name)
        self.servers.append(name)
        self.place[name] = place
        self.must("servers", "add", name, "--region", place, "--machine", f"m-{name}", "--address", f"{self.public(index)}:{self.port}", *flags)
        self.join(name)
        if start:
            self.start(name)
        return name

    def at(self, place):
        return [name for name in self.servers if self.place[name] == place and name in self.running]

    def show(self, *arguments, **named):
        began = time.monotonic()
        done = self.trial.cli(*arguments, check=False, **named)
        text = (done.stdout + done.stderr).strip()
        print(f"[{began - self.began:.0f}s +{time.monotonic() - began:.0f}] $ hopmail {' '.join(map(str, arguments))} -> {done.returncode}\n{text}", flush=True)
        return done.returncode, " ".join(text.split())

    def must(self, *arguments, **named):
        status, text = self.show(*arguments, **named)
        if status:
            raise Broken(f"hopmail {arguments[0]}: {text}")
        return text

    def await_whole(self, seconds=90):
        """As the manual says: until the status shows every group as ok."""
        def whole():
            rows = [row for row in self.trial.cli("status", check=False).stdout.splitlines() if re.match(r"(roster|home \d+|depot \d+) ", row)]
            return rows and all(row.rstrip().endswith(" ok") for row in rows)

        self.await_started()
        if not until(whole, seconds, 0.5):
            raise Broken("the groups are not whole: " + self.show("status")[1])

    def heard(self, agent):
        try:
            return self.trial.state(agent).get("log", "").split()
        except (Broken, *LOST):
            return []

    def await_heard(self, agent, number, seconds=30):
        return until(lambda: str(number) in self.heard(agent), seconds, 0.3)

    def close(self):
        super().close()
        if self.proxy:
            self.proxy.kill()
