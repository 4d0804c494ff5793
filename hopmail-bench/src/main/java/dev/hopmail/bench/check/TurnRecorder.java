package dev.hopmail.bench.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.agent.Note;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.core.codec.In;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Turns committed turns into rows as they happen, and gathers the little that is needed during the run. */
public final class TurnRecorder implements Note.Reader {
    /**
     * What has happened since the last news. A turn that two leaders applied counts twice.
     *
     * @param latency a histogram with one value for each message applied
     * @param lateOn the host of each message that took over {@link #LATE_MICROS}
     * @param ready agents that have all their state
     * @param done agents to which nothing more falls due
     */
    public record News(
            long turns,
            byte[] latency,
            List<Integer> lateOn,
            List<Landing> landings,
            List<Integer> ready,
            List<Integer> done) {}

    /** An agent's first turn on a host. */
    public record Landing(int agent, long incarnation, int host, long time) {}

    public static final long LATE_MICROS = 250_000;
    private static final long UNTIMED = Long.MIN_VALUE;

    private final Rows rows;
    private final int streams;
    private final int machine;
    private final Map<Integer, Long> arrivals = new HashMap<>();
    private final Histogram latency = new Histogram(2);
    private final List<Integer> lateOn = new ArrayList<>();
    private final List<Landing> landings = new ArrayList<>();
    private final List<Integer> ready = new ArrayList<>();
    private final List<Integer> done = new ArrayList<>();
    private long turns;

    private int agent;
    private long incarnation;
    private int host;
    private long time;

    /** When the handler ran, while a timed message's entry is read. */
    private long ran = UNTIMED;

    /** {@code machine} is this one's place in the list of machines. */
    public TurnRecorder(Workload workload, Rows rows, int machine) {
        this.machine = machine;
        this.rows = rows;
        streams = workload.traffic().size();
    }

    public void turn(long commitTime, String agentName, long turnIncarnation, long turn, String hostName, byte[] note) {
        agent = Naming.number(agentName);
        incarnation = turnIncarnation;
        host = Naming.number(hostName);
        time = commitTime;
        turns++;
        rows.turn(agent, turn, incarnation, host, time, note);
        Note.read(new In(note), this);
    }

    @Override
    public void applied(int stream, int sender, int seq, long due, boolean breaker, boolean intact) {
        stamp(agent, Rows.APPLY_STAMP, sender, seq);
        if (stream < streams) {
            latency.recordValue(Math.max(0, time - due));
            if (due >= 0 && time - due > LATE_MICROS) {
                lateOn.add(host);
            }
        }
    }

    @Override
    public void sent(int stream, int receiver, int seq, long due) {
        rows.sent(receiver, agent, seq, stream, due);
        stamp(receiver, Rows.SEND_STAMP, agent, seq);
    }

    @Override
    public void timed(long handlerRan) {
        ran = handlerRan;
    }

    private void stamp(int receiver, int kind, int sender, int seq) {
        if (ran != UNTIMED) {
            rows.stamp(receiver, kind, sender, seq, new Stamp(arrivals.getOrDefault(agent, 0L), ran, time, machine));
            ran = UNTIMED;
        }
    }

    @Override
    public void arrived(Arrival.Cause cause) {
        landings.add(new Landing(agent, incarnation, host, time));
        if (time > 0) {
            arrivals.put(agent, time);
        }
    }

    @Override
    public void ready() {
        ready.add(agent);
    }

    @Override
    public void done() {
        done.add(agent);
    }

    public News takeNews() {
        News news = new News(
                turns,
                Histograms.encode(latency),
                List.copyOf(lateOn),
                List.copyOf(landings),
                List.copyOf(ready),
                List.copyOf(done));
        turns = 0;
        latency.reset();
        lateOn.clear();
        landings.clear();
        ready.clear();
        done.clear();
        return news;
    }
}
