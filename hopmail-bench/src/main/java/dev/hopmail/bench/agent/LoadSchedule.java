package dev.hopmail.bench.agent;

import dev.hopmail.api.Payload;
import dev.hopmail.bench.workload.AgentGroup;
import dev.hopmail.bench.workload.Range;
import dev.hopmail.bench.workload.Real;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Traffic;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.bench.workload.WorkloadEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Every draw of a workload's load, as a function of the seed. It does not depend on when or where it is asked. */
public final class LoadSchedule {
    /** A timer-driven message. */
    public record Send(int stream, int receiver, long luck) {}

    private final Workload workload;
    private final Range[] regionOfHost;
    private final Range[] where;

    /** For each group, the timer-driven messages a second of one agent with all its streams active. */
    private final double[] agentRate;

    private final String[] prefixes;
    private final boolean wrongClocks;
    private final Map<Integer, double[]> zipfSums = new ConcurrentHashMap<>();

    public LoadSchedule(Workload workload) {
        this.workload = workload;
        regionOfHost = new Range[workload.hosts()];
        for (int region = 0; region < workload.regions().size(); region++) {
            Range hosts = new Range(workload.firstHost(region), workload.firstHost(region + 1));
            Arrays.fill(regionOfHost, hosts.start(), hosts.end(), hosts);
        }
        where = workload.groups().stream()
                .map(group -> workload.hostsOf(group.where()))
                .toArray(Range[]::new);
        prefixes = new String[where.length];
        Arrays.setAll(prefixes, Naming::prefix);
        wrongClocks = workload.events().stream().anyMatch(event -> event.action() == WorkloadEvent.Action.CLOCK);
        agentRate = new double[where.length];
        for (Traffic stream : workload.traffic()) {
            if (stream.from() != Traffic.EXTERNAL) {
                agentRate[stream.from()] += agentRate(stream);
            }
        }
    }

    public Workload workload() {
        return workload;
    }

    public KeyedRandom dice(KeyedRandom.Purpose purpose, long who, long when) {
        return KeyedRandom.of(workload.seed(), purpose, who, when);
    }

    public String name(int agent) {
        return name(agent, new StringBuilder());
    }

    String name(int agent, StringBuilder room) {
        room.setLength(0);
        return room.append(prefixes[workload.groupOf(agent)]).append(agent).toString();
    }

    public AgentGroup group(int agent) {
        return workload.groups().get(workload.groupOf(agent));
    }

    public int stateBytes(int agent) {
        return (int) group(agent)
                .state()
                .at(KeyedRandom.firstShare(KeyedRandom.seed(workload.seed(), KeyedRandom.Purpose.STATE, agent, -1)));
    }

    /** The size of the checker's model of its state: its bytes, or one for each of its {@link Readings}. */
    int modelBytes(int agent) {
        return group(agent).form() == AgentGroup.Form.RAW
                ? stateBytes(agent)
                : Math.max(1, stateBytes(agent) / Readings.BYTES_EACH);
    }

    /** Each agent's first host. */
    public int[] startingHosts() {
        int[] hosts = new int[workload.agents()];
        for (int group = 0; group < where.length; group++) {
            List<Integer> agents = dice(KeyedRandom.Purpose.START, group, 0)
                    .shuffled(workload.groups().get(group).agents().stream()
                            .boxed()
                            .toList());
            for (int i = 0; i < agents.size(); i++) {
                hosts[agents.get(i)] = where[group].start() + i % where[group].size();
            }
        }
        return hosts;
    }

    private double agentRate(Traffic stream) {
        return stream.timerRate()
                / workload.groups().get(stream.from()).agents().size();
    }

    /**
     * The most timer-driven messages that a late agent sends in one turn: a tenth of a second's worth, within bounds. So
     * the cost of a turn does not rise with the backlog, and a fast sender can still keep its rate.
     */
    int sendsPerTurn(int agent) {
        return Math.clamp((long) (agentRate[workload.groupOf(agent)] / 10), 16, 128);
    }

    public long firstSend(int agent) {
        return sendAfter(agent, -workload.warmup() - 1);
    }

    /**
     * When the agent's next message falls due, or {@link Timing#ENDLESS}. An agent has one Poisson process at the sum
     * of its streams' rates, and drops the beats that fall to a stream which is not active.
     */
    public long sendAfter(int agent, long time) {
        double rate = agentRate[workload.groupOf(agent)];
        long due = rate > 0 ? time : Timing.ENDLESS;
        while (due < workload.duration()) {
            due += Math.max(1, dice(KeyedRandom.Purpose.SEND, ~agent, due).gap(rate));
            if (due < workload.duration()
                    && workload.traffic()
                            .get(streamAt(agent, dice(KeyedRandom.Purpose.SEND, agent, due)))
                            .timing()
                            .activeAt(due)) {
                return due;
            }
        }
        return Timing.ENDLESS;
    }

    private int streamAt(int agent, KeyedRandom dice) {
        int group = workload.groupOf(agent);
        double left = dice.share() * agentRate[group];
        int chosen = -1;
        for (int i = 0; i < workload.traffic().size() && left >= 0; i++) {
            Traffic stream = workload.traffic().get(i);
            if (stream.from() == group) {
                left -= agentRate(stream);
                chosen = i;
            }
        }
        return chosen;
    }

    /** The message that {@link #sendAfter} found due at that time. */
    public Send sendAt(int agent, long due) {
        KeyedRandom dice = dice(KeyedRandom.Purpose.SEND, agent, due);
        int stream = streamAt(agent, dice);
        return new Send(stream, pick(stream, agent, dice), dice.next());
    }

    /** Draws a receiver other than the sender. */
    public int pick(int streamIndex, int sender, KeyedRandom dice) {
        Traffic stream = workload.traffic().get(streamIndex);
        Range agents = workload.groups().get(stream.to()).agents();
        return switch (stream.pick()) {
            case Traffic.Uniform() -> other(agents, sender, dice);
            case Traffic.Crew(int size) -> {
                int first = sender - (sender - agents.start()) % size;
                yield other(new Range(first, first + size), sender, dice);
            }
            case Traffic.Zipf(Real exponent) -> {
                double[] sums = zipfSums.get(streamIndex);
                if (sums == null) {
                    sums = zipfSums.computeIfAbsent(streamIndex, _ -> zipfSums(agents.size(), exponent.value()));
                }
                yield agents.start() + zipf(sums, agents.contains(sender) ? sender - agents.start() : -1, dice);
            }
        };
    }

    private static int other(Range agents, int sender, KeyedRandom dice) {
        if (!agents.contains(sender)) {
            return dice.in(agents);
        }
        int drawn = agents.start() + dice.below(agents.size() - 1);
        return drawn < sender ? drawn : drawn + 1;
    }

    /** Element i is the weight of all agents before i. */
    private static double[] zipfSums(int agents, double exponent) {
        double[] sums = new double[agents + 1];
        for (int i = 1; i <= agents; i++) {
            sums[i] = sums[i - 1] + StrictMath.pow(i, -exponent);
        }
        return sums;
    }

    private static int zipf(double[] sums, int self, KeyedRandom dice) {
        double own = self < 0 ? 0 : sums[self + 1] - sums[self];
        double draw = dice.share() * (sums[sums.length - 1] - own);
        int found = Arrays.binarySearch(sums, self >= 0 && draw >= sums[self] ? draw + own : draw);
        int drawn = Math.min(found >= 0 ? found : -found - 2, sums.length - 2);
        // Rounding can land on the sender when its weight dwarfs the rest.
        return drawn != self ? drawn : self == 0 ? 1 : self - 1;
    }

    /** A message with its payload, whose size follows from its luck. */
    public Payload seal(BenchLetter letter, int receiver) {
        return letter.seal(receiver, payloadBytes(letter));
    }

    int payloadBytes(BenchLetter letter) {
        return (int) workload.traffic().get(letter.stream()).payload().at(KeyedRandom.firstShare(~letter.luck()));
    }

    long firstHop(int agent) {
        return hopAt(agent, -workload.warmup(), 0);
    }

    long hopAfter(int agent, long due) {
        return hopAt(agent, due, 0.5);
    }

    private long hopAt(int agent, long time, double least) {
        long mean = group(agent).hop();
        long due = time
                + 1
                + (long) ((least
                                + dice(KeyedRandom.Purpose.HOP_TIME, agent, time)
                                        .share())
                        * mean);
        return mean == 0 || due >= workload.duration() ? Timing.ENDLESS : due;
    }

    boolean hasWrongClocks() {
        return wrongClocks;
    }

    Range where(int agent) {
        return where[workload.groupOf(agent)];
    }

    Range regionAround(int host) {
        return regionOfHost[host];
    }
}
