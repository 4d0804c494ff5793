"""A cluster whose hosts each have their own Modbus unit, and an agent that does what its messages list."""

import json
import os
import re
import signal
import socket
import struct
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent))
from trial import Broken, quoted, run, until  # noqa: E402, F401

CONTROL = "--control" in sys.argv
COILS = {"breaker": 1, "lamp": 2, "fan": 3, "slow": 4}
INPUTS = {"volts": 10, "amps": 11}

# A step is hop, effect, read, stay, roam or timer. "on" keeps steps for later: under "arrival", "hopFailed",
# "timer NAME" or "ended DEVICE". All that the agent hears goes into the list "heard".
CREW = {"plant.Crew": """
public final class Crew implements Agent {
    public record Step(String op, String host, String connector, String device, Object value, Long millis,
                       String key, List<Step> steps) {}
    public record Do(List<Step> steps) {}
    public record Heard(List<String> lines) {}
    static final StateKey<Heard> HEARD = StateKey.of("heard", Heard.class);
    static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

    public void onMessage(Turn turn, Message message) { perform(turn, message.as(Do.class).steps()); }

    private void perform(Turn turn, List<Step> steps) {
        for (Step step : steps) {
            switch (step.op()) {
                case "hop" -> turn.hop(step.host());
                case "stay" -> turn.stay();
                case "roam" -> turn.roam();
                case "retire" -> turn.retire();
                case "timer" -> turn.setTimer(step.key(), Duration.ofMillis(step.millis()));
                case "on" -> turn.set(StateKey.of("on " + step.key(), Do.class), new Do(step.steps()));
                case "effect" -> {
                    Effect effect = Effect.of(step.connector(), step.device(), step.value());
                    effect = step.host() == null ? effect : effect.at(step.host());
                    turn.effect(step.millis() == null ? effect : effect.before(turn.now().plusMillis(step.millis())));
                }
                case "read" -> {
                    DeviceRead read = DeviceRead.of(step.connector(), step.device());
                    read = step.host() == null ? read : read.at(step.host());
                    turn.read(step.millis() == null ? read : read.before(turn.now().plusMillis(step.millis())));
                }
                default -> throw new IllegalArgumentException(step.op());
            }
        }
    }

    private void hear(Turn turn, String key, String line) {
        if (line != null) {
            List<String> lines = new ArrayList<>(turn.get(HEARD).map(Heard::lines).orElse(List.of()));
            lines.add(line.strip());
            turn.set(HEARD, new Heard(new ArrayList<>(lines.subList(Math.max(0, lines.size() - 100), lines.size()))));
            turn.set(COUNT, turn.get(COUNT).orElse(0L) + 1);
        }
        turn.get(StateKey.of("on " + key, Do.class)).ifPresent(kept -> perform(turn, kept.steps()));
    }

    public void onArrival(Turn turn, Arrival arrival) {
        hear(turn, "arrival", "arrival " + arrival.cause() + " " + turn.host());
    }

    public void onHopFailed(Turn turn, HopFailure failure) { hear(turn, "hopFailed", "hopFailed " + failure.host()); }

    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) { hear(turn, "timer " + timer.name(), "timer " + timer.name()); }

    public void onOutcome(Turn turn, Outcome outcome) {
        hear(turn, "ended " + outcome.device(), outcome.device() + " " + outcome.status() + " " + outcome.detail());
    }

    public void onReading(Turn turn, DeviceReading reading) {
        hear(turn, "ended " + reading.device(), reading.device() + " " + reading.status() + " "
                + (reading.answered() ? new String(reading.value().bytes()) : reading.detail()));
    }
}"""}


def finishing(scenario):
    """Runs a scenario as trial.run does, and then ends its processes without waiting for the hosts to drain."""

    def wrapped(trial):
        try:
            return scenario(trial)
        finally:
            for process in filter(None, trial.started):
                if process.poll() is None:
                    process.send_signal(signal.SIGCONT)
                    if "host" in process.args:
                        process.kill()

    run(wrapped)


def hop(host):
    return {"op": "hop", "host": host}


def effect(device, value=True, connector="rtu", at=None, millis=None):
    return {"op": "effect", "connector": connector, "device": device, "value": value, "host": at, "millis": millis}


def read(device, connector="rtu", at=None, millis=None):
    return {"op": "read", "connector": connector, "device": device, "host": at, "millis": millis}


def timer(name, millis):
    return {"op": "timer", "key": name, "millis": millis}


def on(key, *steps):
    return {"op": "on", "key": key, "steps": list(steps)}


STAY = {"op": "stay"}


class Unit:
    """A Modbus TCP unit. It acts on a write as it comes, and answers after delays[device] seconds."""

    def __init__(self, number):
        self.number, self.delays, self.writes, self.reads = number, {}, [], 0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=128)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.listener.accept()[0],), daemon=True).start()

    def serve(self, connection):
        try:
            while len(frame := connection.recv(12, socket.MSG_WAITALL)) == 12:
                transaction, _, _, unit, function, address, value = struct.unpack(">HHHBBHH", frame)
                device = next(name for name, at in (COILS | INPUTS).items() if at == address)
                if function == 5:
                    self.writes.append((device, bool(value), time.time()))
                    body = frame[7:]
                else:
                    self.reads += 1
                    body = struct.pack(">BBH", function, 2, 1000 * self.number + address)
                time.sleep(self.delays.get(device, 0))
                connection.sendall(struct.pack(">HHHB", transaction, 0, len(body) + 1, unit) + body)
        except OSError:
            pass
        finally:
            connection.close()

    def count(self, device):
        return sum(write[0] == device for write in self.writes)


class Plant:
    """Three servers and some hosts, each a process of its own. Host N reaches unit N under the name "rtu"."""

    def __init__(self, trial, hosts=3, flags=lambda number: [], env=lambda number: {}, sources=CREW, settings=""):
        self.trial, self.flags, self.env = trial, flags, env
        trial.env.setdefault("HOPMAIL_JAVA_OPTS", "-Xmx512m")
        self.units = [Unit(number) for number in range(hosts)]
        self.net = f"127.0.{100 + os.getpid() % 100}"
        with socket.create_server((f"{self.net}.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        cores = [f'[[machine]]\nname = "core-{i}"\naddress = "{self.net}.{i + 1}"\nregion = "north"\n' for i in range(3)]
        subs = [f'[[machine]]\nname = "sub-{i}"\nregion = "north"\nhosts = 1\n' for i in range(hosts)]
        (trial.folder / "machines.toml").write_text(f"port = {self.port}\n{settings}\n" + "".join(cores + subs))
        trial.cli("init", "machines.toml", "--dir", trial.cluster)
        self.cores = [self.start_core(i) for i in range(3)]
        self.hosts = [None] * hosts
        for number in range(hosts):
            self.start_host(number)
        jar = trial.jar(sources)
        self.use(0)
        if not until(self.whole, 150, 0.5):
            raise Broken("the cluster did not form")
        trial.cli("deploy", jar)

    def start_core(self, number):
        return self.trial.background(
            "server", f"server-{number}", "--dir", self.trial.cluster / "machines" / f"core-{number}")

    def use(self, number):
        """Sends all further calls to that server."""
        self.trial.door(f"{self.net}.{number + 1}", self.port + 1)

    def whole(self):
        try:
            status = self.trial.api("GET", "/v1/status")
        except (Broken, OSError):
            return False
        return all(group["health"] == "healthy" for group in status["groups"]) and all(
            host["state"] == "up" or host["draining"] for host in status["hosts"])

    def leader(self, agent):
        """The number of the server that leads the agent's depot."""
        depot = self.trial.api("GET", f"/v1/agents/{quoted(agent)}/location")["depot"]
        groups = self.trial.api("GET", "/v1/status")["groups"]
        return int(next(group["leader"] for group in groups if group["id"] == depot).rpartition("-")[2])

    def start_host(self, number):
        settings = [f"url=modbus://127.0.0.1:{self.units[number].port}"]
        settings += [f"coils.{name}={at}" for name, at in COILS.items()]
        settings += [f"input_registers.{name}={at}" for name, at in INPUTS.items()]
        usual = self.trial.env
        self.trial.env = usual | self.env(number)
        self.hosts[number] = self.trial.background(
            "host", f"host-{number}", "--dir", self.trial.cluster / "machines" / f"sub-{number}",
            *[f"--connector=rtu.{setting}" for setting in settings], *self.flags(number))
        self.trial.env = usual
        return self.hosts[number]

    def signal(self, number, which):
        os.kill(self.hosts[number].pid, which)

    def kill(self, number):
        """Kills a host, and waits until the cluster has noticed."""
        self.signal(number, signal.SIGKILL)
        self.hosts[number].wait()
        if not until(lambda: self.down(f"host-{number}"), 30):
            raise Broken("the host was not declared down")

    def down(self, host):
        return any(event.get("kind") == "host-down" and host in json.dumps(event)
                   for event in self.trial.api("GET", "/v1/events")["events"])

    def spawn(self, agent, host="host-0"):
        self.trial.spawn(agent, "Crew", host)
        if not self.wait(agent, "arrival", 60):
            raise Broken(f"{agent} did not start")

    def do(self, agent, *steps):
        """Sends one message, and waits until it is saved."""
        return self.trial.send(agent, "Do", json.dumps({"steps": steps}))

    def batch(self, agent, *messages):
        """Sends several messages in one request. Each is a list of steps."""
        if agent not in self.trial.lanes:
            self.do(agent)
        lane, number = self.trial.lanes[agent]
        self.trial.lanes[agent][1] += len(messages)
        self.trial.api("POST", f"/v1/lanes/{lane}/messages", {
            "first": number, "messages": [{"kind": "Do", "value": {"steps": steps}} for steps in messages]})

    def heard(self, agent):
        return (self.trial.state(agent).get("heard") or {}).get("lines", [])

    def wait(self, agent, pattern, seconds=20):
        """The first line that the agent has heard which starts with the pattern, or None."""
        return until(lambda: next((line for line in self.heard(agent) if re.match(pattern, line)), None), seconds)

    def where(self, agent):
        return self.trial.api("GET", f"/v1/agents/{quoted(agent)}/location")["host"]

    def alerts(self):
        return self.trial.api("GET", "/v1/status")["alerts"]

    def acted(self, device):
        """The hosts whose own device of that name has acted, once for each time."""
        return [f"host-{unit.number}" for unit in self.units for _ in range(unit.count(device))]
