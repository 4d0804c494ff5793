package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** What {@link Deliveries} keeps for one host. */
final class DeliveryWindow {
    /** Agents that have nothing, and whose next message is too large for now. */
    final SequencedSet<Resident> hungry = new LinkedHashSet<>();

    /** Sent, and not yet consumed by a committed turn. */
    long bytes;
}
