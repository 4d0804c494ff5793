package dev.hopmail.core.lock;

import dev.hopmail.core.cluster.Restore;
import java.util.List;

/**
 * The commands that one host has sent and that the cluster has forgotten. A host reports them once in each restored era.
 *
 * @param since its process remembers every command that it sent later
 * @param locks one for each device and shared connector that it has such commands for, or one for the whole host
 */
public record Losses(Moment since, List<Lock> locks) {
    /** With more devices than this, or more notes, a host reports itself as a whole, or fewer notes for each. */
    public static final int MOST = 1_024;

    /** Whether they reach back to before everything that the cluster has forgotten since the host was last judged. */
    public boolean reachBack(List<Restore> ancestry, long judgedIn) {
        return !since.lostTo(ancestry, judgedIn)
                && ancestry.stream()
                        .filter(restore -> restore.era() > judgedIn)
                        .allMatch(restore -> restore.lossesKnown() && restore.era() > since.era());
    }

    /** Its locks with only their losses, since the rest of a lock is not a host's to say. */
    public List<Lock> asLocks() {
        return locks.stream()
                .map(lock -> Lock.of(lock.target(), lock.lostKnown(), lock.lostCount(), lock.lost()))
                .toList();
    }

    /** Throws unless that host could honestly have reported it. */
    public void check(String host) {
        if (locks.size() > MOST
                || locks.stream().mapToInt(lock -> lock.lost().size()).sum() > MOST) {
            throw new IllegalArgumentException("a host may report " + MOST + " lost commands");
        }
        for (Lock lock : locks) {
            lock.lost().forEach(CommandNote::check);
            boolean own = lock.target().equals(Target.wholeHost(host))
                    || (!lock.lost().isEmpty()
                            && lock.target().equals(lock.lost().getFirst().target(host)));
            if (!own || lock.lostCount() < 0 || lock.lostCount() > Integer.MAX_VALUE) {
                throw new IllegalArgumentException(host + " may report only its own commands");
            }
        }
    }
}
