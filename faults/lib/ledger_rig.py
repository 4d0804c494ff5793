"""Agents that check the order of their mail, senders that repeat until they are answered, and a judge of both."""

import collections
import http.client
import json
import random
import threading
import time

from devices import webhook
from trial import Broken, until


def worker(version):
    return {"plant.Worker": """
public final class Worker implements Agent {
    public record Note(int n, String op, String arg) {}
    public record Seen(int n, String code) {}
    public record Kept(BigDecimal price, Instant at, List<String> tags, Map<String, Long> counts) {}
    static final String CODE = "%s";

    static int add(Turn turn, String name) {
        StateKey<Integer> key = StateKey.of(name, Integer.class);
        int next = turn.get(key, 0) + 1;
        turn.set(key, next);
        return next;
    }

    public void onMessage(Turn turn, Message message) {
        Note note = message.as(Note.class);
        if (add(turn, "from:" + message.sender()) != note.n()) add(turn, "disorder:" + message.sender());
        StateKey<Kept> kept = StateKey.of("kept", Kept.class);
        Kept first = new Kept(new BigDecimal("1.50"), Instant.ofEpochSecond(7), List.of("\\u00e9"), Map.of("k", 1L << 60));
        if (!turn.get(kept, first).equals(first)) add(turn, "disorder:kept");
        turn.set(kept, first);
        switch (note.op()) {
            case "relay" -> turn.send(note.arg(), new Note(add(turn, "to:" + note.arg()), "relayed", ""));
            case "hop" -> turn.hop(note.arg());
            case "timer" -> turn.setTimer("t" + add(turn, "timers"), Duration.ofSeconds(Long.parseLong(note.arg())));
            case "work" -> turn.effect(Effect.of(note.arg(), "breaker", new Seen(add(turn, "commands"), "")));
            case "stay" -> turn.stay();
            case "retire" -> turn.retire();
            case "boom" -> { if (CODE.equals("1")) throw new IllegalStateException("boom"); }
            default -> {}
        }
        if (!note.op().equals("relayed")) turn.reply(new Seen(note.n(), CODE));
    }

    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) {
        add(turn, "fired");
    }

    public void onOutcome(Turn turn, Outcome outcome) {
        add(turn, "outcome:" + outcome.status());
    }

    public void onUndeliverable(Turn turn, Undeliverable mail) {
        add(turn, "returned");
    }
}""" % version}


class Ledger:
    def __init__(self, site):
        self.site, self.trial = site, site.trial
        self.lanes, self.acked, self.faults, self.threads = {}, collections.Counter(), [], []
        self.commands, self.device_busy = collections.defaultdict(set), threading.Event()
        self.ending, self.dead, self.commanding = threading.Event(), False, True
        port = webhook(self.device)
        self.settings = f'[connectors.gear]\nurl = "http://127.0.0.1:{port}/"\nstores_ids = true\nshared = true\n'

    def device(self, request):
        body = json.loads(request.body)
        self.commands[body["agent"], body["command"]["n"]].add(body["id"])
        try:
            request.respond(202 if self.device_busy.is_set() else 200)
        except OSError:
            pass

    def call(self, method, path, body=None, seconds=240):
        """Repeats the request at any server until its answer is final."""
        deadline, last = time.monotonic() + seconds, None
        while time.monotonic() < deadline and not self.dead:
            index = random.randrange(len(self.site.servers))
            connection = http.client.HTTPSConnection(self.site.address(index), self.site.port + 1,
                                                     context=self.trial.tls, timeout=20)
            try:
                connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"} if body else {})
                answer = connection.getresponse()
                last = answer.status, json.loads(answer.read() or "{}")
                if answer.status < 500 and not last[1].get("retry"):
                    return last
            except (OSError, http.client.HTTPException) as problem:
                last = problem
            finally:
                connection.close()
            time.sleep(0.2)
        raise Broken(f"{method} {path}: {last}")

    def put(self, agent, number, op="", arg=""):
        if agent not in self.lanes:
            self.lanes[agent] = self.call("POST", "/v1/lanes", {"agent": agent})[1]["id"]
        return self.call("PUT", f"/v1/lanes/{self.lanes[agent]}/messages/{number}",
                         {"kind": "Note", "value": {"n": number, "op": op, "arg": str(arg)}})

    def send(self, agent, op="", arg=""):
        answer = self.put(agent, self.acked[agent] + 1, op, arg)
        if answer[0] >= 300:
            raise Broken(f"message {self.acked[agent] + 1} for {agent}: {answer}")
        self.acked[agent] += 1

    def code(self, agent):
        self.send(agent)
        return self.call("GET", f"/v1/lanes/{self.lanes[agent]}/messages/{self.acked[agent]}/reply")[1]["value"]["code"]

    def load(self, agents, threads=4, pause=0.05):
        def work(mine):
            try:
                while not self.ending.is_set():
                    self.send(random.choice(mine), *random.choice(
                        [("relay", random.choice(agents))] * 2 + [("work", "gear")] * self.commanding
                        + [("hop", random.choice(self.site.hosts)), ("timer", random.randrange(8))]))
                    time.sleep(pause)
            except Broken as problem:
                self.faults.append(str(problem))

        self.ending.clear()
        self.threads = [threading.Thread(target=work, args=(agents[i::threads],), daemon=True) for i in range(threads)]
        for thread in self.threads:
            thread.start()

    def rest(self):
        self.ending.set()
        for thread in self.threads:
            thread.join()

    def state(self, agent):
        status, answer = self.call("GET", f"/v1/agents/{agent}/state?wait=false")
        if status != 200:
            return collections.Counter({f"disorder:{answer.get('code')}": 1})
        return collections.Counter({key: value["value"] for key, value in answer["values"].items() if key != "kept"})

    def differences(self, agents):
        states, found = {agent: self.state(agent) for agent in agents}, []
        for agent, state in states.items():
            outside = sum(count for key, count in state.items() if key.startswith("from:") and key.endswith("admin"))
            pairs = [("outside mail", self.acked[agent], outside), ("timers", state["timers"], state["fired"]),
                     ("confirmed commands", state["commands"], state["outcome:CONFIRMED"]),
                     ("actions", state["commands"], sum(len(ids) for key, ids in list(self.commands.items()) if key[0] == agent))]
            pairs += [(f"mail from {other}", states[other][f"to:{agent}"], state[f"from:{other}"]) for other in agents]
            pairs += [(key, 0, count) for key, count in state.items() if key.startswith("disorder")]
            found += [f"{agent}: {what}: {got}, not {wanted}" for what, wanted, got in pairs if wanted != got]
        return found

    def judge(self, agents, seconds=90):
        until(lambda: not self.differences(agents), seconds, 1)
        return self.faults + self.differences(agents)
