package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.node.SpillDisk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Running sums over a depot's residents, so that neither status nor the memory budget has to walk them. Not replicated. */
public final class Totals {
    /** It counts mail, lanes, values and timers by itself. */
    public final MailStore mail;

    private final Set<Resident> unusual = new LinkedHashSet<>();
    private long footprint;
    private long effects;

    Totals(SpillDisk disk) {
        mail = new MailStore(disk);
    }

    /** Counts a resident as it is now, in place of how it was. */
    void count(Resident agent) {
        replace(agent, agent.footprintOutsideArena(), agent.effects.size());
        if (agent.listedAsUnusual != isUnusual(agent)) {
            agent.listedAsUnusual = !agent.listedAsUnusual;
            if (agent.listedAsUnusual) {
                unusual.add(agent);
            } else {
                unusual.remove(agent);
            }
        }
    }

    private static boolean isUnusual(Resident agent) {
        return !agent.health.fine()
                || agent.effects.size() > 0
                || !agent.wantedHost.isEmpty()
                || Binding.strayed(agent)
                || agent.mailbox().full()
                || agent.outbox().mayBeBacklogged();
    }

    void remove(Resident agent) {
        replace(agent, 0, 0);
        if (agent.listedAsUnusual) {
            unusual.remove(agent);
        }
    }

    private void replace(Resident agent, long bytes, int unfinishedEffects) {
        footprint += bytes - agent.countedFootprint;
        effects += unfinishedEffects - agent.countedEffects;
        agent.countedFootprint = bytes;
        agent.countedEffects = unfinishedEffects;
    }

    /** Those who have failed or are paused, have effects, want to hop or have long queues. */
    public List<Resident> unusual() {
        unusual.removeIf(agent -> {
            agent.listedAsUnusual = isUnusual(agent);
            return !agent.listedAsUnusual;
        });
        return List.copyOf(unusual);
    }

    long footprint() {
        // The arena knows its true size, which stands in for whatever an estimate has left out.
        return footprint
                + Math.max(mail.heapFootprint(), mail.arena.usedBytes())
                + mail.arena.wastedBytes()
                + mail.footprintBeyondArena();
    }

    public long effects() {
        return effects;
    }
}
