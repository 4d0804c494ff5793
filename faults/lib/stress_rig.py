"""Three servers and some hosts as separate processes, which a scenario can kill, start again and give small heaps."""

import http.client
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from trial import Broken, quoted, run, until  # noqa: E402,F401

CONTROL = "--control" in sys.argv
LOST = (OSError, http.client.HTTPException)
SERVERS = [f"server-{i}" for i in range(3)]


def setting(name, usual):
    """A NAME=VALUE from the command line."""
    given = [word.split("=", 1)[1] for word in sys.argv[2:] if word.startswith(name + "=")]
    return type(usual)(given[-1]) if given else usual


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def each(action, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(action, items))


class Rig:
    def __init__(self, trial, hosts=2, district_size=250, server_heap="512m", host_heap=None, host_flags=(), servers=3):
        """With district_size=250 all hosts share one depot."""
        self.trial = trial
        self.flags = {"server": [], "host": list(host_flags)}
        self.heaps = {"server": server_heap, "host": host_heap}
        self.hosts = [f"host-{i}" for i in range(hosts)]
        self.processes, self.ended, self.kept_up = {}, [], set()
        self.lock = threading.RLock()
        self.net = f"127.83.{os.getpid() % 250}."
        with socket.create_server((self.net + "1", 0)) as probe:
            self.port = probe.getsockname()[1]
        cores = [f'[[machine]]\nname = "server-{i}"\naddress = "{self.net}{i + 1}"\nregion = "north"\n' for i in range(servers)]
        subs = [f'[[machine]]\nname = "{host}"\nregion = "north"\nhosts = 1\n' for host in self.hosts]
        (trial.folder / "machines.toml").write_text(
            f"port = {self.port}\ndistrict_size = {district_size}\n" + "".join(cores + subs))
        trial.cli("init", "machines.toml", "--dir", trial.cluster)
        closing = trial.close

        def close():
            with self.lock:
                self.kept_up.clear()
                for name in list(self.processes):
                    self.kill(name)
            self.forget_evidence()
            if keep := os.environ.get("KEEP_LOGS"):
                shutil.copytree(trial.folder / "logs", keep, dirs_exist_ok=True)
            closing()

        trial.close = close
        (trial.folder / "logs").mkdir()
        self.start(*(f"server-{i}" for i in range(servers)), *self.hosts)
        threading.Thread(target=self.watch, daemon=True).start()
        self.door(0)
        if not until(self.healthy, 120, 0.5):
            raise Broken("the cluster did not form")

    def door(self, server):
        self.trial.door(f"{self.net}{server + 1}", self.port + 1)

    def folder(self, name):
        return self.trial.cluster / "machines" / name

    def log(self, name):
        return self.trial.folder / "logs" / f"{name}.log"

    def start(self, *names):
        for name in names:
            role = name.split("-")[0]
            heap = self.heaps[role]
            env = dict(self.trial.env, HOPMAIL_JAVA_OPTS=f"-Xmx{heap}" if heap else "")
            if heap and role == "server":
                env["HOPMAIL_JAVA_OPTS"] += " -Xms256m"
            with self.lock, self.log(name).open("a") as out:
                self.processes[name] = subprocess.Popen(
                    [self.trial.checkout / "hopmail", role, name, "--dir", self.folder(name), *self.flags[role]], env=env,
                    cwd=self.trial.folder, stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.STDOUT)

    def kill(self, *names):
        with self.lock:
            gone = [self.processes.pop(name) for name in names if name in self.processes]
            for process in gone:
                process.kill()
            for process in gone:
                process.wait()

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def keep_up(self, *names):
        """Starts these again a second after they end, as a service manager would."""
        self.kept_up.update(names)

    def watch(self):
        """Notes each process that ends by itself."""
        due = {}
        while True:
            time.sleep(0.2)
            with self.lock:
                for name, process in list(self.processes.items()):
                    if process.poll() is not None:
                        del self.processes[name]
                        lines = self.log(name).read_text(errors="replace").strip().splitlines() or [""]
                        causes = [line for line in lines[-60:] if "Error" in line or "Exception" in line]
                        self.ended.append((name, process.returncode, (causes or lines)[-1][:200]))
                        say(name, "ended with", *self.ended[-1][1:])
                        due[name] = time.monotonic() + 1
                for name in [name for name in due if due[name] < time.monotonic()]:
                    del due[name]
                    if name in self.kept_up and name not in self.processes:
                        self.start(name)

    def forget_evidence(self):
        for link in Path("/dev/shm").glob("hopmail-*/*/data"):
            try:
                if os.readlink(link).startswith(f"{self.trial.folder}/"):
                    shutil.rmtree(link.parent, ignore_errors=True)
            except OSError:
                pass

    def get(self, path):
        """The answer, or None."""
        try:
            status, text = self.trial.raw("GET", path)
        except LOST:
            return None
        return json.loads(text) if status == 200 else None

    def healthy(self):
        return self.trial.cli("status", check=False).returncode == 0

    def alerts(self):
        return (self.get("/v1/status") or {}).get("alerts")

    def value(self, agent, key, absent=None):
        state = self.get(f"/v1/agents/{quoted(agent)}/state?wait=false")
        return absent if state is None else state["values"].get(key, {}).get("value", absent)

    def tell(self, agent, kind, **fields):
        return self.trial.send(agent, kind, json.dumps(fields))

    def batch(self, agent, messages):
        """Saves (kind, fields) pairs with one request."""
        lane = self.trial.api("POST", "/v1/lanes", {"agent": agent, "sender": f"admin/{time.monotonic_ns()}"})
        self.trial.api("POST", f"/v1/lanes/{lane['id']}/messages", {
            "first": lane["next"], "messages": [{"kind": kind, "value": fields} for kind, fields in messages]})

    def create(self, agent, kind, host, first=None, **fields):
        body = {"name": agent, "type": kind, "host": host}
        self.trial.api("POST", "/v1/agents", body | ({"message": {"kind": first, "value": fields}} if first else {}))
