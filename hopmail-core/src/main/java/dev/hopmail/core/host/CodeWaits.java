package dev.hopmail.core.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The guests that wait while their host fetches the active bundle. Only an agent that was here before the fetch began, and has not been away
 * since, goes on with the old code. Any other may have run the new code elsewhere. Commands need no code, and do not wait.
 */
final class CodeWaits {
    private final BooleanSupplier fetching;
    private final Set<Guest> waiting = new LinkedHashSet<>();
    /** By agent, the incarnation of its last copy that could run here and was dropped during this fetch. */
    private final Map<String, Long> ranAs = new HashMap<>();

    CodeWaits(BooleanSupplier fetching) {
        this.fetching = fetching;
    }

    /** Whether it must wait. If so, {@link #end} wakes it. */
    boolean holds(Guest guest) {
        guest.hasCode = guest.hasCode || !fetching.getAsBoolean() || stayed(guest);
        if (!guest.hasCode) {
            waiting.add(guest);
        }
        return !guest.hasCode;
    }

    /** A hop to its own host raises its incarnation by one. A stay anywhere else takes two hops. */
    private boolean stayed(Guest guest) {
        Long last = ranAs.get(guest.name);
        return last != null && guest.incarnation <= last + 1;
    }

    void dropped(Guest guest) {
        waiting.remove(guest);
        if (guest.hasCode && fetching.getAsBoolean()) {
            ranAs.put(guest.name, guest.incarnation);
        }
    }

    void end(Consumer<Guest> wake) {
        ranAs.clear();
        waiting.forEach(wake);
        waiting.clear();
    }
}
