package dev.hopmail.bench.check;

import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one agent from host to host, to measure its hops and its part in drains. */
final class Travels {
    /** An agent that lands on a drained host this soon was on its way when the drain began. */
    private static final long UNDER_WAY_MICROS = 1_000_000;

    private record Stay(long since, int host) {}

    private record Journey(long due, int from, int to) {}

    private final Inquiry inquiry;
    private final CheckResults tally;
    private final int group;
    private final int groups;
    private final boolean leavesInDrains;
    private final List<Stay> stays = new ArrayList<>();
    private @Nullable Journey journey;

    Travels(Workload workload, int agent, Inquiry inquiry, CheckResults tally) {
        this.inquiry = inquiry;
        this.tally = tally;
        group = workload.groupOf(agent);
        groups = workload.groups().size();
        leavesInDrains = !workload.groups().get(group).stay();
    }

    void asked(long due, int from, int to, long time) {
        end(time, false);
        journey = new Journey(due, from, to);
    }

    void skipped(long due) {
        if (due >= 0) {
            tally.add(Figure.HOPS_SKIPPED, 0, 1);
        }
        count(due, false, journey != null && excused(journey, due));
    }

    void arrived(int host, long time) {
        end(time, journey != null && journey.to() == host);
        stays.add(new Stay(time, host));
    }

    void failed(long time) {
        end(time, false);
    }

    boolean underWay() {
        return journey != null;
    }

    private void end(long time, boolean completed) {
        if (journey != null) {
            count(journey.due(), completed, excused(journey, time));
            if (completed && journey.due() >= 0) {
                tally.time(Figure.HOP_TIME, 0, time - journey.due());
            }
        }
        journey = null;
    }

    /** Whether either end was stopped or cut off between the hop's due time and {@code until}. */
    private boolean excused(Journey hop, long until) {
        for (Inquiry.Spell outage : inquiry.outages()) {
            if (outage.from() <= until
                    && outage.to() > hop.due()
                    && (outage.on(hop.from()) || outage.on(hop.to()) || outage.on(hostAt(hop.due())))) {
                return true;
            }
        }
        return false;
    }

    private int stayAt(long time) {
        int index = stays.size() - 1;
        while (index > 0 && stays.get(index).since() > time) {
            index--;
        }
        return index;
    }

    private int hostAt(long time) {
        return stays.isEmpty() ? -1 : stays.get(stayAt(time)).host();
    }

    private void count(long due, boolean completed, boolean excused) {
        if (due >= 0) {
            tally.add(Figure.HOPS_DUE, 0, 1);
        }
        for (int i = 0; i < inquiry.windows().size() && !excused; i++) {
            Inquiry.Window window = inquiry.windows().get(i);
            if (due >= window.from()
                    && due < window.to()
                    && window.stream() == Inquiry.ANY
                    && (window.group() == Inquiry.ANY || window.group() == group)) {
                tally.add(Figure.WINDOW_HOPS_DUE, i, 1);
                tally.add(Figure.WINDOW_HOPS_DONE, i, completed ? 1 : 0);
            }
        }
    }

    void finish() {
        end(Timing.ENDLESS, false);
        if (leavesInDrains && !stays.isEmpty()) {
            inquiry.drains().forEach(this::timeDrain);
        }
    }

    private void timeDrain(Inquiry.Spell drain) {
        int index = stayAt(drain.from());
        if (!drain.on(stays.get(index).host())) {
            index++;
            if (index == stays.size()
                    || !drain.on(stays.get(index).host())
                    || stays.get(index).since() > drain.from() + UNDER_WAY_MICROS) {
                return;
            }
        }
        while (index < stays.size() && drain.on(stays.get(index).host())) {
            index++;
        }
        tally.time(
                Figure.DRAIN_TIME,
                drain.occurrence() * groups + group,
                index == stays.size() ? Histograms.NEVER : stays.get(index).since() - drain.from());
    }
}
