package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;

/** Running sums over a depot's residents, so that neither status nor the memory budget has to walk them. Not replicated. */
public final class Totals {
    /** It counts mail, lanes, values and timers by itself. */
    public final MailStore mail;

    public final Directory directory = new Directory();
    public final Traits traits = new Traits();

    private long footprint;
    private long effects;
    private long namesFootprint;
    private long effectsFootprint;
    private long failuresFootprint;
    private int unusual;

    Totals(SpillDisk disk, long hashKey) {
        mail = new MailStore(disk, hashKey);
    }

    /** Counts a resident as it is now, in place of how it was. */
    void count(Resident agent) {
        if (agent.admitted == 0) {
            directory.admit(agent);
        }
        replace(
                agent,
                agent.footprintOutsideArena(),
                agent.effects.size(),
                agent.effects.footprint(),
                agent.failuresFootprint());
        replaceNames(agent, agent.namesFootprint());
        replaceTraits(agent, traits.of(agent, isUnusual(agent)));
    }

    private void replaceNames(Resident agent, long bytes) {
        namesFootprint += bytes - agent.countedNamesFootprint;
        agent.countedNamesFootprint = bytes;
    }

    private void replaceTraits(Resident agent, long now) {
        if (now != agent.traits) {
            unusual += Long.signum(now & Traits.UNUSUAL) - Long.signum(agent.traits & Traits.UNUSUAL);
            traits.count(agent.traits, -1);
            traits.count(now, 1);
            agent.traits = now;
            Directory.setTraits(agent, now);
        }
    }

    /** For the simulator: throws unless every agent's traits are current. */
    public void checkTraits() {
        for (Resident agent : directory) {
            Invariant.check(
                    agent.traits == (traits.of(agent, false) | (agent.traits & Traits.MAY_LINGER)),
                    "every change to an agent's traits is counted");
        }
    }

    private static boolean isUnusual(Resident agent) {
        return !agent.health.fine()
                || agent.effects.size() > 0
                || !agent.wantedHost.isEmpty()
                || Binding.strayed(agent)
                || agent.mailbox().full()
                || agent.mailbox().hasTail()
                || agent.outbox().mayBeBacklogged();
    }

    void remove(Resident agent) {
        replace(agent, 0, 0, 0, 0);
        replaceNames(agent, 0);
        replaceTraits(agent, 0);
        directory.dismiss(agent);
    }

    private void replace(Resident agent, long bytes, int unfinishedEffects, long effectsBytes, long failuresBytes) {
        footprint += bytes - agent.countedFootprint;
        effects += unfinishedEffects - agent.countedEffects;
        effectsFootprint += effectsBytes - agent.countedEffectsFootprint;
        failuresFootprint += failuresBytes - agent.countedFailuresFootprint;
        agent.countedFailuresFootprint = failuresBytes;
        agent.countedFootprint = bytes;
        agent.countedEffectsFootprint = effectsBytes;
        agent.countedEffects = unfinishedEffects;
    }

    /** How many {@link Directory#unusual} would give. */
    public int unusualCount() {
        return unusual;
    }

    /** Says whether a resident is unusual now, and counts it so. Nothing else notices when a long queue has shrunk. */
    public boolean stillUnusual(Resident agent) {
        count(agent);
        return Traits.has(agent.traits, Traits.UNUSUAL);
    }

    long footprint() {
        // The arena knows its true size, which stands in for whatever an estimate has left out.
        return footprint
                + namesFootprint
                + Math.max(mail.heapFootprint(), mail.arena.usedBytes())
                + mail.arena.wastedBytes()
                + mail.footprintBeyondArena();
    }

    /** That of all unfinished effects. */
    public long effectsFootprint() {
        return effectsFootprint;
    }

    /** That of the texts of pauses and of failed attempts. */
    public long failuresFootprint() {
        return failuresFootprint;
    }

    public long effects() {
        return effects;
    }
}
