package dev.hopmail.core.link;

import dev.hopmail.core.link.TrunkFrame.Carriage;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One member's {@link Circuit}s, one for each member that it talks to. Each end makes its half at the first frame, so
 * they need no greeting. On the member's thread.
 */
public final class Circuits {
    private static final long TRIM_NANOS = 1_000_000_000;

    final int group;
    private final LinkOwner owner;
    private final Exchange exchange;
    private final Map<Circuit.Key, Circuit> open = new LinkedHashMap<>();
    private final List<Circuit> urgent = new ArrayList<>();
    private final TrunkInbox inbox = new TrunkInbox();
    private final DeferredFrames deferred;
    private long halves;
    private boolean dispatchDue;

    public Circuits(LinkOwner owner, Exchange exchange, int group) {
        this.owner = owner;
        this.exchange = exchange;
        this.group = group;
        this.deferred = new DeferredFrames(owner, (server, frame, _) -> take(server, frame));
    }

    /** Begins to take other groups' frames, if this is a group's member. Just before the node starts. */
    public void start() {
        if (group >= 0) {
            // Unlike those of an earlier start, yet short on the wire.
            halves = owner.random().nextInt(1 << 19);
            owner.every(TRIM_NANOS, () -> {
                open.values().forEach(Circuit::trim);
                inbox.trim();
            });
            exchange.join(this);
        }
    }

    /** Whether a link to that group is a circuit. A log has links of its own, so a commit passes no other thread. */
    public boolean reach(int otherGroup) {
        return group >= 0 && otherGroup >= 0 && otherGroup != group && exchange.isOpen();
    }

    public Link connect(String server, String address, int otherGroup) {
        exchange.locate(server, address);
        return circuit(new Circuit.Key(server, otherGroup));
    }

    private Circuit circuit(Circuit.Key key) {
        return open.computeIfAbsent(key, _ -> new Circuit(owner, this, key, ++halves));
    }

    /** From any thread. It copies the frame. */
    void post(String server, TrunkFrame.OfCircuit frame) {
        if (inbox.add(server, frame, 0)) {
            owner.execute(() -> deferred.take(inbox));
        }
    }

    private void take(String server, TrunkFrame.OfCircuit frame) {
        Circuit.Key key = new Circuit.Key(server, frame.ends().from());
        Circuit current = open.get(key);
        boolean joins = current != null && current.joins(frame.ends());
        if (!(frame instanceof Carriage carriage)) {
            if (current != null && joins) {
                current.fail();
            }
        } else if (current != null && joins) {
            current.received(carriage);
        } else if (carriage.ends().toHalf() != 0 || carriage.offset() != 0) {
            consign(key.server(), new TrunkFrame.Hangup(carriage.ends().reversed()), 0);
        } else {
            if (current != null && !current.unjoined()) {
                current.fail();
            }
            circuit(key).received(carriage);
        }
    }

    /** From any thread. */
    void lost(String server) {
        owner.execute(() -> List.copyOf(open.values()).stream()
                .filter(circuit -> circuit.key.server().equals(server))
                .forEach(Circuit::fail));
    }

    void forget(Circuit circuit) {
        open.remove(circuit.key);
    }

    void consign(String server, TrunkFrame.OfCircuit frame, long waitNanos) {
        dispatchDue |= exchange.consign(server, frame, waitNanos);
    }

    void writeSoon(Circuit circuit) {
        urgent.add(circuit);
    }

    /** As {@code Env.inboxNanos}. */
    public long inboxNanos() {
        return deferred.waitNanos();
    }

    /** What waits to be sent or to be taken in. */
    public long backlogBytes() {
        return deferred.bytes()
                + open.values().stream().mapToLong(Circuit::backlogBytes).sum();
    }

    /** Ends a burst. */
    public void flush() {
        for (int i = 0; i < urgent.size(); i++) {
            urgent.get(i).write();
        }
        urgent.clear();
        if (dispatchDue) {
            dispatchDue = false;
            exchange.dispatch();
        }
    }

    /** The member has stopped. */
    public void close() {
        exchange.leave(this);
        List.copyOf(open.values()).forEach(Circuit::close);
        flush();
    }
}
