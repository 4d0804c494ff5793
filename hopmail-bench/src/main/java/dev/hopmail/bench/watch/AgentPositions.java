package dev.hopmail.bench.watch;

import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.TurnRecorder;
import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.deploy.Deployment;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Where each agent is, as far as the servers' traces have been read. */
public final class AgentPositions {
    /** Turns, and the latencies of messages, since the last interval. */
    public record Interval(long turns, long landings, Histogram latency) {}

    private final Deployment deployment;
    private final Participants crew;
    private final LateMail lateMail;
    private final int[] hosts;
    private final long[] incarnations;
    private final BitSet ready = new BitSet();
    private final BitSet done = new BitSet();
    private final List<Consumer<TurnRecorder.Landing>> listeners = new CopyOnWriteArrayList<>();
    private long turns;
    private long applied;
    private long intervalTurns;
    private long landings;
    private Histogram latency = Histograms.empty();

    public AgentPositions(Deployment deployment, Participants crew) {
        this.deployment = deployment;
        this.crew = crew;
        lateMail = new LateMail(deployment);
        hosts = new int[deployment.workload().agents()];
        incarnations = new long[hosts.length];
    }

    public void onLanding(Consumer<TurnRecorder.Landing> listener) {
        listeners.add(listener);
    }

    /** Reads every trace up to now. */
    public void refresh() throws InterruptedException {
        List<Integer> tracers = deployment.tracers();
        List<Reply.Traced> replies = crew.ask(tracers, new Task.ReadTrace(), Reply.Traced.class, Participants.PATIENCE);
        for (int i = 0; i < replies.size(); i++) {
            TurnRecorder.News news = replies.get(i).news();
            take(news);
            lateMail.add(tracers.get(i), news.lateOn());
            listeners.forEach(news.landings()::forEach);
        }
    }

    public LateMail lateMail() {
        return lateMail;
    }

    private synchronized void take(TurnRecorder.News news) {
        turns += news.turns();
        intervalTurns += news.turns();
        landings += news.landings().size();
        Histogram messages = Histograms.decode(news.latency());
        applied += messages.getTotalCount();
        latency.add(messages);
        news.ready().forEach(ready::set);
        news.done().forEach(done::set);
        for (TurnRecorder.Landing landing : news.landings()) {
            if (landing.incarnation() >= incarnations[landing.agent()]) {
                incarnations[landing.agent()] = landing.incarnation();
                hosts[landing.agent()] = landing.host();
            }
        }
    }

    public synchronized Interval takeInterval() {
        Interval interval = new Interval(intervalTurns, landings, latency);
        intervalTurns = 0;
        landings = 0;
        latency = Histograms.empty();
        return interval;
    }

    /** Each agent's host. */
    public synchronized int[] hosts() {
        return hosts.clone();
    }

    public synchronized long turns() {
        return turns;
    }

    public synchronized long applied() {
        return applied;
    }

    public synchronized int ready() {
        return ready.cardinality();
    }

    public synchronized int done() {
        return done.cardinality();
    }
}
