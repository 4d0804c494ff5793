"""Three servers and some hosts as separate processes with no supervisor, so that a script sees each one end."""

import random
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent))
from trial import Broken, quoted, run, until  # noqa: F401  (the scripts import these from here)

CONTROL = "--control" in sys.argv[2:]


class Cluster:
    """By default each host has a region, and so a district, of its own."""

    def __init__(self, trial, server_heap="1g", host_heap="512m", hosts=3, tuning=()):
        self.trial, self.heaps, self.procs = trial, {"server": server_heap, "host": host_heap}, {}
        self.tuning = [word for setting in tuning for word in ("--tuning", setting)]
        self.net = f"127.81.{random.SystemRandom().randrange(1, 250)}"
        self.port = self.free_port()
        self.servers = [f"server-{i}" for i in range(3)]
        self.hosts = [f"host-{i}" for i in range(hosts)]
        text = f"port = {self.port}\n"
        for i in range(3):
            text += f'[[machine]]\nname = "core-{i}"\naddress = "{self.net}.{i + 1}"\nregion = "r{i}"\n'
        for i in range(hosts):
            text += f'[[machine]]\nname = "sub-{i}"\nregion = "r{i % 3}"\nhosts = 1\n'
        (trial.folder / "machines.toml").write_text(text)
        trial.cli("init", "machines.toml", "--dir", trial.cluster)
        for name in self.servers + self.hosts:
            self.start(name)
        if not until(self.whole, 120):
            raise Broken("the cluster did not form")
        self.door(0)

    def free_port(self):
        while True:
            with socket.create_server((f"{self.net}.1", 0)) as probe:
                port = probe.getsockname()[1]
            try:
                for i in range(3):
                    for each in (port, port + 1):
                        socket.create_server((f"{self.net}.{i + 1}", each)).close()
                return port
            except (OSError, OverflowError):
                pass

    def door(self, number):
        self.trial.door(f"{self.net}.{number + 1}", self.port + 1)

    def whole(self):
        return self.trial.cli("status", check=False).returncode == 0

    def start(self, name):
        kind, number = name.split("-")
        folder = self.trial.cluster / "machines" / f"{'core' if kind == 'server' else 'sub'}-{number}"
        usual = self.trial.env
        self.trial.env = dict(usual, HOPMAIL_JAVA_OPTS=f"-Xmx{self.heaps[kind]}" + " -Xms256m" * (kind == "server"))
        try:
            self.procs[name] = self.trial.background(kind, name, "--dir", folder, *self.tuning)
        finally:
            self.trial.env = usual

    def kill(self, name):
        self.procs[name].kill()
        self.procs[name].wait()

    def ended(self, names=None):
        """The processes that are no longer running, with their exit statuses."""
        return {name: self.procs[name].returncode for name in names or self.procs if self.procs[name].poll() is not None}

    def last_words(self, name):
        lines = self.procs[name].log.read_text(errors="replace").splitlines()
        return next((line.strip() for line in reversed(lines) if "Error" in line or "Exception" in line), "")[:200]

    def close(self):
        for process in self.procs.values():
            process.kill()
