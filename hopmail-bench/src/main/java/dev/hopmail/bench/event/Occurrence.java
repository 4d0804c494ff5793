package dev.hopmail.bench.event;

import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.check.TurnRecorder;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.bench.workload.WorkloadEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One occurrence of an event. Its own thread writes it, and any may read it. */
public final class Occurrence {
    private final int number;
    private final WorkloadEvent event;
    private final long start;
    private final BitSet hit = new BitSet();
    private volatile EventTarget target = new EventTarget(List.of(), "it never landed");
    private volatile BitSet hosts = new BitSet();
    private volatile long landed = Timing.ENDLESS;
    private volatile long ended = Timing.ENDLESS;

    private Occurrence(int number, WorkloadEvent event, long start) {
        this.number = number;
        this.event = event;
        this.start = start;
    }

    /** All of a workload's occurrences, numbered in the order of their starts. */
    public static List<Occurrence> of(Workload workload) {
        List<Occurrence> all = new ArrayList<>();
        workload.events().stream()
                .flatMap(event -> IntStream.range(0, event.timing().times())
                        .mapToObj(i -> Map.entry(event.timing().start(i), event)))
                .sorted(Map.Entry.comparingByKey())
                .forEachOrdered(entry -> all.add(new Occurrence(all.size(), entry.getValue(), entry.getKey())));
        return all;
    }

    /** The kinds of fault that were in force between time zero and then. A standing condition is none. */
    public static List<String> faultsBefore(List<Occurrence> occurrences, long time) {
        return occurrences.stream()
                .filter(occurrence -> occurrence.event.timing().timed() && occurrence.overlaps(0, time))
                .map(occurrence -> occurrence.event.describe())
                .distinct()
                .toList();
    }

    public int number() {
        return number;
    }

    public WorkloadEvent event() {
        return event;
    }

    /** When the file says that it starts. */
    public long start() {
        return start;
    }

    public long landed() {
        return landed;
    }

    public long ended() {
        return ended;
    }

    public EventTarget target() {
        return target;
    }

    public String describe() {
        return event.describe() + " at " + start / 1e6 + " s";
    }

    /** Whether it stops processes that are never to come back. */
    boolean destroys() {
        return event.action().stops() && event.timing().length() == Timing.ENDLESS;
    }

    void land(EventTarget found, long time) {
        target = found;
        hosts = found.hosts();
        landed = time;
    }

    void end(long time) {
        ended = time;
    }

    boolean inForce() {
        return landed != Timing.ENDLESS && ended == Timing.ENDLESS;
    }

    /** Whether it was in force in a window. Its end is taken from the file, so that a late timer spills into no window. */
    public boolean overlaps(long from, long to) {
        long begun = event.on().kind().awaitsHop() ? landed : start;
        return landed != Timing.ENDLESS && begun < to && begun + event.timing().length() > from;
    }

    synchronized void hit(BitSet agents) {
        hit.or(agents);
    }

    synchronized void saw(TurnRecorder.Landing landing) {
        if (landing.time() < ended && hosts.get(landing.host())) {
            hit.set(landing.agent());
        }
    }

    /** The agents that are no bystanders. */
    public synchronized BitSet hit() {
        return (BitSet) hit.clone();
    }

    public Inquiry.Spell spell() {
        return new Inquiry.Spell(number, landed, ended, hosts.toByteArray());
    }
}
