package dev.hopmail.core.depot.state;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.*;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.*;
import dev.hopmail.core.node.*;
import dev.hopmail.core.parcel.*;
import dev.hopmail.core.route.*;
import dev.hopmail.core.uplink.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** A follower's cost for each message: makes up one depot's log, like chains.toml's or steady.toml's, and applies it in one thread. */
public final class Replay {
    static final int AGENTS = Integer.getInteger("agents", 67_000);
    static final Random RANDOM = new Random(1);
    static final DepotMachine LEADER = new DepotMachine(new Follower());
    static final List<byte[]> LOG = new ArrayList<>();
    static final Out OPEN = new Out(1 << 16);
    static long micros = 1_800_000_000_000_000L;

    static String name(int number) { return "a-" + number; }

    static void add(DepotRecord record) {
        if (OPEN.size() == 0) { OPEN.writeByte(Codec.FORMAT); OPEN.writeLong(micros); }
        Version.write(OPEN, record, micros);
        LEADER.apply(Version.copy(record, micros), micros);
    }

    static void cut() { LOG.add(OPEN.toBytes()); OPEN.clear(); micros += 1000; }

    public static void main(String[] args) {
        boolean steady = args[0].equals("steady");
        int state = steady ? 4096 : 64, entries = Integer.getInteger("entries", 8_000);
        LEADER.rules.format = Codec.FORMAT;
        // Every third agent lives here.
        for (int i = 0; i < AGENTS; i++) {
            add(Version.create(i + 1, name(3 * i)));
            if (i % 50 == 49) cut();
        }
        for (int i = 0; i < AGENTS; i++) {
            add(new DepotRecord.Commit(new HostFrame.Turned(i + 1, 1, Input.ARRIVAL, List.of(new Action.Put("0", new byte[state]),
                    new Action.SetTimer("s", micros, Payload.EMPTY), new Action.Put("c", new byte[33])))));
            if (i % 50 == 49) cut();
        }
        int setUp = LOG.size(), half = 0;
        record Due(int entry, Resident agent, String other, long seq) {}
        ArrayDeque<Due> settles = new ArrayDeque<>(), local = new ArrayDeque<>(), lanes = new ArrayDeque<>();
        long messages = 0;
        for (int entry = 0; entry < 2 * entries; entry++) {
            if (entry == entries) { half = LOG.size(); messages = 0; }
            for (int i = 0; i < (steady ? 128 : 88); i++) {
                boolean queued = !local.isEmpty() && local.peek().entry <= entry;
                boolean timer = !queued && RANDOM.nextInt(100) < (steady ? 48 : 14);
                Due due = queued ? local.remove() : null;
                Resident agent = queued ? due.agent : LEADER.rules.state.agent(name(3 * RANDOM.nextInt(AGENTS)));
                int self = Integer.parseInt(agent.name.substring(2));
                List<Action> actions = new ArrayList<>();
                if (!timer) actions.add(new Action.Patch("0", RANDOM.nextInt(state - 16), new byte[steady ? 48 : 16]));
                int to = timer || RANDOM.nextInt(100) < (steady ? 38 : 90) ? peer(self, steady) : -1;
                if (to >= 0) actions.add(new Action.Send(name(to), new Payload("", new byte[268]), null, null));
                if (timer) actions.add(new Action.SetTimer("s", micros + 1000, Payload.EMPTY));
                actions.add(new Action.Patch("c", 0, new byte[12]));
                actions.add(new Action.Note(new byte[18]));
                messages += timer ? 0 : 1;
                if (queued || timer) {
                    Input input = timer ? Input.timer("s") : new Input(Input.Kind.ENTRY, due.other, due.seq);
                    add(new DepotRecord.Commit(new HostFrame.Turned(agent.attachment, agent.turns + 1, input, actions)));
                } else {
                    int from;
                    do from = peer(self, steady); while (from % 3 == 0);
                    Input input = new Input(Input.Kind.ENTRY, name(from), micros - 4000 + i);
                    if (steady && Math.abs(from - self) > 8) lanes.add(new Due(entry + 6000, agent, input.key(), input.seq()));
                    add(new DepotRecord.SaveAndCommit(new HostFrame.Turned(agent.attachment, agent.turns + 1, input, actions), 0, -1));
                }
                if (to >= 0 && to % 3 == 0) local.add(new Due(entry + 3, LEADER.rules.state.agent(name(to)), agent.name, Version.issued(agent)));
                else if (to >= 0) settles.add(new Due(entry + 10, agent, name(to), Version.issued(agent)));
            }
            while (!settles.isEmpty() && settles.peek().entry <= entry) { Due due = settles.remove(); add(Version.settle(due.agent, due.other, due.seq)); }
            while (!lanes.isEmpty() && lanes.peek().entry <= entry) { Due due = lanes.remove(); add(Version.forget(due.agent, due.other, due.seq)); }
            cut();
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = LOG.subList(half, LOG.size()).stream().mapToLong(entry -> entry.length).sum();
        for (int run = 0; run < 6; run++) {
            DepotMachine follower = new DepotMachine(new Follower());
            LOG.subList(0, half).forEach(entry -> apply(follower, entry));
            long cpu = threads.getCurrentThreadCpuTime(), allocated = threads.getCurrentThreadAllocatedBytes();
            // On a shared machine, the quickest fiftieth is the nearest to a quiet core's time.
            long best = Long.MAX_VALUE;
            for (int part = 0; part < 50; part++) {
                long start = System.nanoTime();
                LOG.subList(half + part * entries / 50, half + (part + 1) * entries / 50).forEach(entry -> apply(follower, entry));
                best = Math.min(best, System.nanoTime() - start);
            }
            long applied = threads.getCurrentThreadCpuTime();
            allocated = threads.getCurrentThreadAllocatedBytes() - allocated - bytes;
            long snapshot = 0;
            for (Iterator<byte[]> chunks = follower.rules.state.snapshot(1 << 16); chunks.hasNext(); ) snapshot += chunks.next().length;
            System.out.printf("%d ns, at best %d, %d B allocated, %d B of log; snapshot %d ms, %d B an agent%n", (applied - cpu) / messages, 50 * best / messages, allocated / messages,
                    bytes / messages, (threads.getCurrentThreadCpuTime() - applied) / 1_000_000, snapshot / AGENTS);
        }
    }

    static int peer(int self, boolean steady) {
        return RANDOM.nextInt(100) < (steady ? 30 : 10) ? RANDOM.nextInt(3 * AGENTS) : Math.min(3 * AGENTS - 1, self / 8 * 8 + RANDOM.nextInt(8));
    }

    static void apply(DepotMachine machine, byte[] logged) {
        // As it comes from a link.
        byte[] entry = logged.clone();
        In in = new In(entry);
        machine.rules.format = in.readFormat();
        long stamp = in.readLong();
        Version.apply(machine, in, stamp, entry.length);
    }
}
