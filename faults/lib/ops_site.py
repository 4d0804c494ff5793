"""A cluster made with `hopmail init`, whose servers and hosts are started and stopped one by one."""

import json
import os
import random
import shutil
import socket
import subprocess
import sys
from pathlib import Path

from trial import Broken, Wrong, run, until  # noqa: E402,F401

CONTROL = "--control" in sys.argv[2:]
RELEASES = {"0.2.0": "0a91659", "0.3.0": "c82deb7", "0.4.0": "d7989d90"}


def tally(version="1"):
    """An agent that keeps each note that it is sent, and can be told to stay, hop or work a device."""
    stay = "" if version == "old" else "if (note.text().equals(\"stay\")) turn.stay();"
    return {"plant.Tally": """
public final class Tally implements Agent {
    public record Note(String text) {}
    static final StateKey<String> NOTES = StateKey.of("notes", String.class);

    public void onMessage(Turn turn, Message message) {
        Note note = message.as(Note.class);
        turn.set(NOTES, (turn.get(NOTES, "") + " " + note.text()).strip());
        String[] words = note.text().split(":");
        %s
        if (words[0].equals("hop")) turn.hop(words[1]);
        if (words[0].equals("work")) turn.effect(Effect.of(words[1], words[2], new Note("open")));
        if (words[0].equals("later")) turn.setTimer(words[1] + ":" + words[2], Duration.ofSeconds(Long.parseLong(words[3])));
        turn.reply(new Note("code %s"));
    }

    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) {
        String[] words = timer.name().split(":");
        turn.effect(Effect.of(words[0], words[1], new Note("open")));
    }

    public void onOutcome(Turn turn, Outcome outcome) {
        turn.set(StateKey.of(outcome.device(), String.class), (outcome.status() + " " + outcome.detail()).strip());
    }
}""" % (stay, version)}


def old_release(trial, version):
    """A built checkout of that release."""
    given = os.environ.get("HOPMAIL_" + version.replace(".", ""))
    if given:
        return Path(given).resolve()
    folder = trial.folder / f"release-{version}"
    for command in (["git", "clone", "-q", trial.checkout, folder], ["git", "-C", folder, "checkout", "-q", RELEASES[version]],
                    [folder / "hopmail", "--version"]):
        if subprocess.run(command, capture_output=True, timeout=900).returncode:
            raise Broken(f"could not build {version}")
    return folder


class Site:
    """Each server and host has a machine's folder of its own. Servers listen on loopback addresses of their own."""

    def __init__(self, trial, servers=3, hosts=2, settings="", regions=("north",)):
        self.trial, self.regions, self.settings = trial, regions, settings
        self.servers = [f"server-{i}" for i in range(servers)]
        self.hosts = [f"host-{i}" for i in range(hosts)]
        self.running, self.flags = {}, {}
        self.net = f"127.{random.randrange(100, 250)}.{random.randrange(1, 250)}"
        with socket.create_server((self.address(0), 0)) as probe:
            self.port = probe.getsockname()[1]
        trial.env.setdefault("HOPMAIL_JAVA_OPTS", "-Xmx512m")
        self.machines = trial.folder / "machines"
        close = trial.close
        trial.close = lambda: (self.close(), close())

    def address(self, index):
        return f"{self.net}.{index + 1}"

    def init(self):
        """Runs `hopmail init`, and copies each machine's folder to that machine."""
        region = lambda i: self.regions[i % len(self.regions)]
        text = f"group_size = 3\nport = {self.port}\n{self.settings}\n"
        for i, name in enumerate(self.servers):
            text += f'[[machine]]\nname = "m-{name}"\naddress = "{self.address(i)}"\nregion = "{region(i)}"\n'
        for i, name in enumerate(self.hosts):
            text += f'[[machine]]\nname = "m-{name}"\nregion = "{region(i)}"\nhosts = 1\n'
        (self.trial.folder / "machines.toml").write_text(text)
        self.trial.cli("init", "machines.toml", "--dir", self.trial.cluster)
        shutil.copytree(self.trial.cluster / "machines", self.machines, dirs_exist_ok=True)
        self.door(0)
        return self

    def door(self, index):
        self.trial.door(self.address(index), self.port + 1)

    def folder(self, name):
        return self.machines / f"m-{name}"

    def data(self, name):
        return self.folder(name) / "data" / name

    def start(self, *names):
        for name in names:
            role = "server" if name.startswith("server") else "host"
            self.running[name] = self.trial.background(role, name, "--dir", self.folder(name), *self.flags.get(name, []))

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.trial.stop(self.running.pop(name))

    def form(self):
        self.start(*self.servers, *self.hosts)
        self.await_healthy()
        return self

    def await_servers(self, seconds=60):
        """Waits until every group has a leader, whatever the hosts do."""
        if not until(lambda: all(group["leader"] for group in self.status()[1].get("groups", [{"leader": ""}])), seconds):
            raise Broken("some group has no leader: " + self.trial.cli("status", check=False).stdout)
        self.await_door()

    def await_door(self):
        def answers():
            try:
                return self.trial.raw("GET", "/healthz")
            except OSError:
                return None

        until(answers, 30)

    def status(self):
        """Gives the exit status of `hopmail status`, and what it reported."""
        done = self.trial.cli("status", "--json", check=False)
        return done.returncode, json.loads(done.stdout) if done.stdout.strip().startswith("{") else {}

    def healthy(self, seconds):
        return until(lambda: self.status()[0] == 0, seconds, 0.3)

    def await_healthy(self, seconds=120):
        if not self.healthy(seconds):
            done = self.trial.cli("status", check=False)
            raise Broken("the cluster is not healthy: " + done.stdout + done.stderr)
        self.await_door()

    def add_server(self, *flags):
        """Adds a server as the manual says, but does not start it."""
        index = len(self.servers)
        name = f"server-{index}"
        self.servers.append(name)
        self.trial.cli("servers", "add", name, "--region", self.regions[index % len(self.regions)],
                       "--machine", f"m-{name}", "--address", f"{self.address(index)}:{self.port}", *flags)
        self.join(name)
        return name

    def join(self, name):
        token = self.trial.cli("token", "--machine", f"m-{name}").stdout.strip()
        return self.trial.cli("join", token, "--dir", self.folder(name))

    def copy(self, names, label="copy"):
        for name in names:
            subprocess.run(["cp", "-a", "--sparse=always", self.data(name), self.trial.folder / f"{label}-{name}"], check=True)

    def restore(self, names, label="copy"):
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", self.trial.folder / f"{label}-{name}", self.data(name)], check=True)

    def backup(self, label="backup"):
        self.trial.cli("backup", self.trial.folder / label, timeout=300)

    def copies(self, label="copy"):
        """Gathers what `copy` made in one folder, and gives that folder's label for `restore_backup`."""
        (self.trial.folder / label).mkdir(exist_ok=True)
        for folder in self.trial.folder.glob(f"{label}-server-*"):
            folder.rename(self.trial.folder / label / folder.name)
        return label

    def restore_backup(self, label="backup", *flags):
        """Runs `hopmail restore` on the running servers, which must succeed. With no label it names no folder."""
        done = self.try_restore(label, *flags)
        if done.returncode:
            raise Wrong(f"hopmail restore exited with {done.returncode}: {(done.stdout + done.stderr).strip()}")
        self.await_door()
        return done

    def try_restore(self, label="backup", *flags):
        """The same, for a caller that judges a refusal itself."""
        self.await_door()  # A command gives up soon if no server listens yet.
        source = [self.trial.folder / label] if label else []
        done = self.trial.cli("restore", *source, *flags, check=False, timeout=300)
        print(f"hopmail restore exited with {done.returncode}: {(done.stdout + done.stderr).strip()}", flush=True)
        return done

    def unlock_all(self):
        """Waits until the cluster is healthy, and unlocks the devices that each host reports meanwhile."""
        until(lambda: self.trial.cli("unlock", "--all", "--write-off", check=False) and self.status()[0] == 0, 90, 0.5)
        self.await_healthy()

    def note(self, agent, text):
        return self.trial.send(agent, "Note", json.dumps({"text": text}))

    def notes(self, agent):
        """The notes that the agent has handled, or else what the cluster answers."""
        status, text = self.trial.raw("GET", f"/v1/agents/{agent}/state?wait=false")
        if status != 200:
            return f"[{status} {json.loads(text).get('code')}]"
        return json.loads(text)["values"].get("notes", {}).get("value", "")

    def code(self, agent):
        """Which version of the code answers for the agent."""
        answer = self.trial.ask(agent, "Note", '{"text": "which"}')
        return answer["text"] if isinstance(answer, dict) else answer

    def close(self):
        for process in self.running.values():
            if process.poll() is None:
                process.kill()
        if os.environ.get("KEEP_LOGS"):
            kept = Path(os.environ["KEEP_LOGS"]) / Path(sys.argv[0]).name
            shutil.rmtree(kept, ignore_errors=True)
            kept.mkdir(parents=True)
            for log in self.trial.folder.glob("*.log"):
                shutil.copy(log, kept)
