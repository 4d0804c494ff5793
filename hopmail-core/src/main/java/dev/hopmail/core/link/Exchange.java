package dev.hopmail.core.link;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.RelayBoard;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries all that a server's members say to other groups, on one link to each other server. So they share packets
 * and handshakes too, and a leader's thread is spared the sockets. Each member sees only its own {@link Circuits}.
 * Thread-safe.
 */
public final class Exchange {
    /** Stands in for a group's number. */
    public static final int GROUP = -2;

    private final String server;
    private final Map<Integer, Circuits> members = new ConcurrentHashMap<>();
    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final RelayBoard relays = new RelayBoard();
    private volatile @Nullable Trunks trunks;

    public Exchange(String server) {
        this.server = server;
    }

    /** Returns the node to run on that thread, which must accept the links that want {@link #GROUP}. */
    public Node open(Env thread) {
        Trunks made = new Trunks(this, thread, server, this::addressOf);
        trunks = made;
        return made;
    }

    private @Nullable String addressOf(String other) {
        String planned = relays.plan().addresses().get(other);
        return planned != null ? planned : addresses.get(other);
    }

    public RelayBoard relays() {
        return relays;
    }

    public boolean isOpen() {
        return trunks != null;
    }

    void join(Circuits member) {
        members.put(member.group, member);
    }

    void leave(Circuits member) {
        members.remove(member.group, member);
    }

    void locate(String other, String address) {
        addresses.put(other, address);
    }

    /** Copies the frame. Says whether it is for another server, and so waits for a {@link #dispatch}. */
    boolean consign(String to, TrunkFrame.OfCircuit frame, long waitNanos) {
        Trunks open = trunks;
        if (to.equals(server)) {
            hand(to, frame);
        } else if (open != null) {
            open.consign(to, frame, waitNanos);
            return true;
        }
        return false;
    }

    void dispatch() {
        Trunks open = trunks;
        if (open != null) {
            open.dispatch();
        }
    }

    /** Gives a frame from that server to its member here. */
    void hand(String from, TrunkFrame.OfCircuit frame) {
        Circuits member = members.get(frame.ends().to());
        if (member != null) {
            member.post(from, frame);
        } else if (frame instanceof TrunkFrame.Carriage) {
            consign(from, new TrunkFrame.Hangup(frame.ends().reversed()), 0);
            dispatch();
        }
    }

    /** What was on its way to that server, or from it, may be lost. */
    void lost(String other) {
        members.values().forEach(member -> member.lost(other));
    }
}
