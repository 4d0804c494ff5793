package dev.hopmail.core.depot.state;

import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.depot.state.DepotItem.Harm;
import dev.hopmail.core.depot.state.compat.OldRule;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** Counts each canary's harm in the entry that causes it, so that no election, step, hop or order lowers a count. */
public final class CanaryHarm {
    /** One runs at a time, but a host that is behind may still name another. */
    private static final int CANARIES = 16;

    private static final int EXAMPLE_CHARS = 500;

    /** The one that has done no harm for longest is first. */
    private final SequencedMap<Long, Harm> byCanary = new LinkedHashMap<>();

    public Harm of(long canary) {
        return Objects.requireNonNullElseGet(byCanary.get(canary), () -> new Harm(canary, 0, "", 0, "", null));
    }

    void rejected(long canary, Resident agent, String sender, String reason) {
        Harm before = of(canary);
        String example = clip(agent.name + " rejected one from " + sender + ": " + reason);
        put(new Harm(canary, before.rejected() + 1, example, before.paused(), before.pause(), before.tried()));
    }

    /** After a failure. An agent counts once, however often it is paused, and in whichever depots. */
    void countIfPaused(Rules rules, Resident agent) {
        long canary = agent.health.canary();
        if (agent.health.isPaused()
                && canary != 0
                && canary != agent.pausedUnder
                && !rules.follows(OldRule.CANARY_HARM_UNCOUNTED)) {
            agent.pausedUnder = canary;
            Harm before = of(canary);
            String example = clip(agent.name + ": " + agent.health.reason());
            put(new Harm(canary, before.rejected(), before.rejection(), before.paused() + 1, example, before.tried()));
        }
    }

    public DepotRecord.Tried turnsIn(Canary step) {
        DepotRecord.Tried latest = of(step.id()).tried();
        return latest != null && latest.step().equals(step) ? latest : new DepotRecord.Tried(step, 0, 0);
    }

    void tried(DepotRecord.Tried tried) {
        Harm before = of(tried.step().id());
        put(new Harm(before.canary(), before.rejected(), before.rejection(), before.paused(), before.pause(), tried));
    }

    void put(Harm harm) {
        byCanary.putLast(harm.canary(), harm);
        if (byCanary.size() > CANARIES) {
            byCanary.pollFirstEntry();
        }
    }

    Collection<Harm> all() {
        return byCanary.values();
    }

    void clear() {
        byCanary.clear();
    }

    private static String clip(String text) {
        return text.substring(0, Math.min(text.length(), EXAMPLE_CHARS));
    }
}
