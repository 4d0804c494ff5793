package dev.hopmail.core.group;

import dev.hopmail.core.node.Link;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A leader reads from a host no faster than its group commits. Any frame may leave a record or a task waiting for that,
 * and a host need not keep its windows. It counts by the host's name, so that another link gains nothing.
 */
final class HostTraffic {
    /** More than the largest turn, so that one alone holds up no beat. */
    private static final long MOST_BYTES = 32 << 20;
    /** Each step asks for a commit, which an idle depot would not otherwise make. */
    private static final long STEP_BYTES = 4 << 20;
    /** A host's uplink, and its successor if that one dies meanwhile. */
    private static final int MOST_HELD_LINKS = 2;

    private static final class Account {
        final Set<Link> held = new LinkedHashSet<>();
        long uncommitted;
        long sinceStep;

        void release() {
            held.forEach(link -> link.hold(false));
            held.clear();
        }
    }

    private final Consumer<Runnable> afterCommit;
    private final Map<String, Account> accounts = new LinkedHashMap<>();

    HostTraffic(Consumer<Runnable> afterCommit) {
        this.afterCommit = afterCommit;
    }

    /** Each link brings one frame before it is held, so there must be an end to them. */
    boolean turnsAway(Link link) {
        Account account = accounts.get(link.peer().name());
        return account != null && account.held.size() >= MOST_HELD_LINKS && !account.held.contains(link);
    }

    void handled(Link link, long bytes) {
        Account account = accounts.computeIfAbsent(link.peer().name(), _ -> new Account());
        account.uncommitted += bytes;
        account.sinceStep += bytes;
        if (account.sinceStep >= STEP_BYTES) {
            long step = account.sinceStep;
            account.sinceStep = 0;
            afterCommit.accept(() -> {
                account.uncommitted -= step;
                if (account.uncommitted <= MOST_BYTES) {
                    account.release();
                }
            });
        }
        if (account.uncommitted > MOST_BYTES && account.held.add(link)) {
            link.hold(true);
        }
    }

    /** Nothing that was proposed will be heard of again. */
    void clear() {
        accounts.values().forEach(Account::release);
        accounts.clear();
    }
}
