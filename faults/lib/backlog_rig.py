"""Senders on host-0 write numbered messages of 1 KiB to receivers that stay on host-1. Each host is a district."""

import sys
import time

sys.dont_write_bytecode = True
from stress_rig import SERVERS, Rig, each, until  # noqa: E402
from trial import Wrong, quoted  # noqa: E402

MIB = 1 << 20
AGENTS = {"grid.Sender": """
public final class Sender implements Agent {
    public record Start(int receivers, int rate) {}
    public record Stop() {}
    static final StateKey<Start> PLAN = StateKey.of("plan", Start.class);
    static final StateKey<Long> SENT = StateKey.of("sent", Long.class);
    static final Duration TICK = Duration.ofMillis(20);
    public void onMessage(Turn turn, Message message) {
        if (message.is(Start.class)) {
            turn.stay();
            turn.set(PLAN, message.as(Start.class));
            turn.setTimer("tick", TICK);
            return;
        }
        turn.cancelTimer("tick");
        for (int i = turn.get(PLAN).orElseThrow().receivers() - 1; i >= 0; i--) {
            turn.send("receiver-" + i, new Stop());
        }
    }
    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) {
        Start plan = turn.get(PLAN).orElseThrow();
        long sent = turn.get(SENT, 0L);
        byte[] bytes = new byte[1024];
        new SplittableRandom(sent).nextBytes(bytes);
        for (int i = 0; i < plan.rate() / 50; i++, sent++) {
            long number = sent / plan.receivers();
            turn.send("receiver-" + sent % plan.receivers(), java.nio.ByteBuffer.wrap(bytes).putLong(0, number).putLong(1016, number).array());
        }
        turn.set(SENT, sent);
        // It keeps its rate, but makes up for no more than a second.
        turn.setTimer("tick", Collections.max(List.of(timer.due().plus(TICK), turn.now().minusSeconds(1))));
    }
}""", "grid.Receiver": """
public final class Receiver implements Agent {
    public void onArrival(Turn turn, Arrival arrival) { turn.stay(); }
    public void onMessage(Turn turn, Message message) {
        StateKey<Long> key = StateKey.of(message.sender(), Long.class);
        long next = turn.get(key, 0L);
        var bytes = java.nio.ByteBuffer.wrap(message.payload().bytes());
        if (message.is(Sender.Stop.class)) {
            turn.send("tally", new Tally.Add("handled", next));
        } else if (bytes.getLong(0) == next && bytes.getLong(1016) == next) {
            turn.set(key, next + 1);
        } else {
            turn.send("tally", new Tally.Add("wrong", 1));
        }
    }
}""", "grid.Tally": """
public final class Tally implements Agent {
    public record Add(String to, long count) {}
    public void onArrival(Turn turn, Arrival arrival) { turn.stay(); }
    public void onMessage(Turn turn, Message message) {
        StateKey<Long> key = StateKey.of(message.as(Add.class).to(), Long.class);
        turn.set(key, turn.get(key, 0L) + message.as(Add.class).count());
    }
}""", "grid.Bystander": """
/** Writes to a peer 50 times a second. While a phase has a name, it counts the milliseconds that its own mail has taken. */
public final class Bystander implements Agent {
    public record Phase(String name, String peer) {}
    static final StateKey<Phase> PHASE = StateKey.of("phase", Phase.class);
    public void onMessage(Turn turn, Message message) {
        if (message.is(Phase.class)) {
            turn.stay();
            turn.set(PHASE, message.as(Phase.class));
            turn.setTimer("tick", Duration.ZERO);
        } else {
            StateKey<Long> key = StateKey.of(
                turn.get(PHASE).orElseThrow().name() + ":" + (System.currentTimeMillis() - message.as(Long.class)), Long.class);
            turn.set(key, turn.get(key, 0L) + 1);
        }
    }
    public void onTimer(Turn turn, dev.hopmail.api.Timer timer) {
        turn.send(turn.get(PHASE).orElseThrow().peer(), System.currentTimeMillis());
        turn.setTimer("tick", Duration.ofMillis(20));
    }
}"""}


class BacklogRig(Rig):
    def __init__(self, trial, senders, receivers, hosts=2, server_heap="512m"):
        super().__init__(trial, hosts=hosts, district_size=1, server_heap=server_heap, host_heap="512m")
        self.senders = [f"sender-{i}" for i in range(senders)]
        self.receivers = receivers
        trial.cli("deploy", trial.jar(AGENTS))
        self.create("tally", "Tally", "host-0")
        each(lambda i: self.create(f"receiver-{i}", "Receiver", "host-1"), range(receivers))

    def start_sending(self, rate):
        for sender in self.senders:
            self.create(sender, "Sender", "host-0", "Start", receivers=self.receivers, rate=rate // len(self.senders))

    def stop_sending(self):
        """Gives how many messages were sent."""
        for sender in self.senders:
            self.trial.ask(sender, "Stop")
        return sum(self.trial.state(sender)["sent"] for sender in self.senders)

    def sent(self):
        """About. It asks only one sender, since each question costs a server a handshake."""
        return len(self.senders) * self.trial.state(self.senders[0]).get("sent", 0)

    def leader(self, agent):
        depot = self.trial.api("GET", f"/v1/agents/{quoted(agent)}/location")["depot"]
        return next(group["leader"] for group in self.trial.api("GET", "/v1/status")["groups"] if group["id"] == depot)

    def spill_files(self, server):
        return sorted(self.folder(server).glob("**/spill/*"))

    def spilled_mib(self, server):
        try:
            return sum(file.stat().st_size for file in self.spill_files(server)) // MIB
        except FileNotFoundError:
            return self.spilled_mib(server)

    def check_alive(self):
        if self.ended:
            raise Wrong(f"processes ended by themselves: {self.ended}")

    def await_servers(self, seconds):
        def caught_up():
            self.check_alive()
            groups = (self.get("/v1/status") or {}).get("groups")
            # Status calls a member well that is a few thousand entries behind, and those may hold the whole backlog.
            spilled = list(map(self.spilled_mib, SERVERS))
            return groups and min(spilled) >= max(spilled) * 0.6 - 16 and all(
                group.get("leader") and all(member["state"].lower() == "ok" for member in group["members"]) for group in groups)

        time.sleep(3)  # A gateway keeps its last status for a moment.
        if not until(caught_up, seconds, 1):
            raise Wrong(f"the servers have not caught up after {seconds} s: {self.alerts()}")

    def drain(self, sent, seconds):
        """Starts host-1, and gives the seconds until every message has been handled, once and in order."""
        start = time.monotonic()
        self.start("host-1")
        until(lambda: self.check_alive() or self.value("tally", "wrong") or self.value("tally", "handled", 0) >= sent, seconds, 0.25)
        took = time.monotonic() - start
        if (tally := self.trial.state("tally")).get("handled") != sent or "wrong" in tally:
            raise Wrong(f"of {sent} messages, after {took:.0f} s: {tally}; {self.alerts()}")
        # A snapshot that is under way keeps what it has pinned.
        if not until(lambda: max(map(self.spilled_mib, SERVERS)) < 16, seconds, 1):
            raise Wrong(f"after the drain the spill files have {list(map(self.spilled_mib, SERVERS))} MiB")
        return took
