package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.route.Holding;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * This depot's senders whose receiver has no room for them, or does not exist yet. However many they are, the receiver's
 * depot hears one request, which it answers when it has room. {@link RoomRequests} is the other end.
 */
final class Waitlists {
    private static final long FIRST_REPEAT_NANOS = 125_000_000;
    // As long as a depot or a home keeps a request for an agent that is not there yet.
    private static final long MOST_REPEAT_NANOS = Holding.HOLD_NANOS;
    private static final int REPEATS_PER_TICK = 16;
    /** However many wait, each is repeated within that many ticks. */
    private static final int ROUND_TICKS = 3_000;
    // Most names that are ever created are created soon after they are first written to.
    private static final long YOUNG_NANOS = 10_000_000_000L;
    // About as long as the first five requests take.
    private static final long MISSING_MICROS = 2_000_000;
    private static final long FIRST_COPY_NANOS = 1_000_000_000;
    private static final int MOST_COPY_DOUBLINGS = 4;
    private static final int AGED_PER_TICK = 4_096;

    /** {@code sender} is empty for the list that a receiver's ordinary senders share. */
    private record Key(String receiver, String sender) {}

    /** The senders that wait for one receiver. */
    static final class Waitlist {
        private final Key key;
        private final long sinceNanos;
        private final TransmissionList senders = new TransmissionList(true, this::reason);
        private boolean unknownName;
        private int requests;
        private long askedMicros;
        // Of a large creation.
        private int copies;
        private long nextCopyNanos;
        /** Senders that were given room, and whose mail has yet to be answered. */
        private int released;

        private Waitlist(Key key, long sinceNanos) {
            this.key = key;
            this.sinceNanos = sinceNanos;
            this.nextCopyNanos = sinceNanos;
        }

        private String reason() {
            return key.receiver()
                    + (unknownName ? " does not exist" : " has no room for it, or is on its way to a depot");
        }
    }

    /**
     * Whether its mail has waited for a name that is missing. An agent that is only created a moment later is no cause
     * for alarm. The letter's own age counts too, since a list starts afresh in each depot that its sender passes.
     */
    static boolean awaitsUnknownName(Transmission transmission) {
        Waitlist list = transmission.waitlist;
        return list != null
                && list.unknownName
                && (list.requests > 4 || list.askedMicros - transmission.queue.oldestMicros() > MISSING_MICROS);
    }

    /** Whether the last answer was that its receiver does not exist. */
    static boolean foundNoReceiver(Transmission transmission) {
        return transmission.waitlist != null && transmission.waitlist.unknownName;
    }

    private record Repeat(Waitlist list, int request, long at) {}

    /** What a waitlist needs of {@link OutboxSender}. */
    interface Sender {
        /** It still waits for a receiver that does not exist. */
        void nameMissing(Transmission transmission);

        /** A repeat goes only if there is credit for it. */
        void requestRoom(String receiver, String sender, boolean repeat);

        /** Says whether it went. A large one goes only if there is credit for it. */
        boolean transmitCreation(Transmission transmission);

        void probe(Transmission transmission);

        /** Takes it off its list, and sends what it may. */
        void release(Transmission transmission);
    }

    private final Env env;
    private final Sender sender;
    private final Map<Key, Waitlist> lists = new HashMap<>();
    // Apart, or mail to a million unknown names would use up the repeats that full mailboxes need.
    private final PriorityQueue<Repeat> forRoom = new PriorityQueue<>(Waitlists::byTime);
    private final PriorityQueue<Repeat> forNewNames = new PriorityQueue<>(Waitlists::byTime);
    private final PriorityQueue<Repeat> forNames = new PriorityQueue<>(Waitlists::byTime);

    Waitlists(Env env, Sender sender) {
        this.env = env;
        this.sender = sender;
    }

    private static int byTime(Repeat one, Repeat other) {
        return Long.signum(one.at() - other.at());
    }

    /** A backed-up queue asks for itself, so that it holds up no other sender. So does one that would create its receiver. */
    private static Key key(Transmission transmission) {
        boolean alone = transmission.creates || transmission.queue.backlogged();
        return new Key(transmission.queue.receiver(), alone ? transmission.sender.name : "");
    }

    /** Whether its receiver is known to have no room. */
    boolean bars(Transmission transmission) {
        return !lists.isEmpty()
                && (lists.containsKey(new Key(transmission.queue.receiver(), ""))
                        || lists.containsKey(key(transmission)));
    }

    /** The same, for a letter that is alone in its queue. */
    boolean bars(Name receiver) {
        return !lists.isEmpty() && lists.containsKey(new Key(receiver.toString(), ""));
    }

    boolean isRightlyParked(Transmission transmission) {
        return transmission.waitlist != null && transmission.waitlist.key.equals(key(transmission));
    }

    /** Adds one that is on no list. */
    void park(Transmission transmission, boolean unknownName) {
        Waitlist list = lists.computeIfAbsent(key(transmission), key -> new Waitlist(key, env.nanos()));
        list.senders.addLast(transmission);
        // A queue that backs up moves to a list of its own, and sends nothing more that could be refused.
        Waitlist shared = transmission.creates ? null : lists.get(new Key(list.key.receiver(), ""));
        list.unknownName |= unknownName || (shared != null && shared.unknownName);
        transmission.waitlist = list;
        if (list.requests == 0 && list.released == 0) {
            request(list);
        } else if (list.unknownName) {
            sender.nameMissing(transmission);
        }
    }

    /** Its own list may never hear this otherwise, since a creation is all that such a list sends. */
    static void noteUnknownName(Transmission transmission) {
        if (transmission.waitlist != null) {
            transmission.waitlist.unknownName = true;
        }
    }

    private void request(Waitlist list) {
        Transmission first = list.senders.first();
        if (first == null) {
            lists.remove(list.key, list);
            return;
        }
        list.askedMicros = env.micros();
        long wait = Math.min(FIRST_REPEAT_NANOS << Math.min(list.requests++, 8), MOST_REPEAT_NANOS);
        PriorityQueue<Repeat> byAge = isYoung(list, env.nanos()) ? forNewNames : forNames;
        (list.unknownName ? byAge : forRoom).add(new Repeat(list, list.requests, env.nanos() + wait));
        if (list.unknownName) {
            list.senders.forEach(sender::nameMissing);
        }
        if (first.creates) {
            repeatCreation(list, first);
        } else if (!list.key.sender().isEmpty()) {
            // It may hold letters whose answer was lost. Unsettled, they would go on holding its sender's timers.
            sender.probe(first);
        }
        sender.requestRoom(list.key.receiver(), list.key.sender(), list.requests > 1);
    }

    /** A home keeps no creation that it has refused, so only a whole copy can ask again. A large one does so ever more rarely. */
    private void repeatCreation(Waitlist list, Transmission creator) {
        int index = creator.creation();
        boolean large = index >= 0 && creator.queue.bytes(index) >= Channels.BULK_BYTES;
        if ((!large || env.nanos() - list.nextCopyNanos >= 0) && sender.transmitCreation(creator) && large) {
            list.nextCopyNanos = env.nanos() + (FIRST_COPY_NANOS << Math.min(list.copies++, MOST_COPY_DOUBLINGS));
        }
    }

    /** Shares the room out, in the order of waiting. */
    void room(RouteFrame.Room room) {
        Waitlist list = lists.get(new Key(room.receiver(), room.sender()));
        if (list == null || list.released > 0) {
            return;
        }
        list.unknownName = false;
        list.requests = 0;
        // Counted as a sender, so that the list asks again only after all the others.
        list.released++;
        int messages = room.messages();
        long bytes = room.bytes();
        for (int left = list.senders.size(); left > 0 && messages > 0 && bytes > 0; left--) {
            Transmission next = Objects.requireNonNull(list.senders.first());
            int most = Math.max(1, messages / left);
            int index = next.queue.indexAfter(next.sentSeq);
            for (; index < next.queue.size() && next.allowance < most && bytes > 0; index++) {
                next.allowance++;
                messages--;
                bytes -= next.queue.bytes(index);
            }
            next.releasedBy = list;
            list.released++;
            sender.release(next);
        }
        returned(list);
    }

    /** Its receiver has answered all that it was given room for, or it has nothing more to send. */
    void finishRelease(Transmission transmission) {
        Waitlist list = transmission.releasedBy;
        if (list != null) {
            transmission.releasedBy = null;
            transmission.allowance = 0;
            returned(list);
        }
    }

    private void returned(Waitlist list) {
        if (--list.released == 0) {
            request(list);
        }
    }

    /** Repeats the requests that may have been lost. */
    void tick(long now) {
        repeat(forRoom, now);
        for (int left = AGED_PER_TICK;
                left > 0
                        && !forNewNames.isEmpty()
                        && !isYoung(forNewNames.element().list(), now);
                left--) {
            forNames.add(forNewNames.remove());
        }
        repeat(forNewNames, now);
        repeat(forNames, now);
    }

    private static boolean isYoung(Waitlist list, long now) {
        return now - list.sinceNanos < YOUNG_NANOS;
    }

    private void repeat(PriorityQueue<Repeat> repeats, long now) {
        int budget = Math.max(REPEATS_PER_TICK, repeats.size() / ROUND_TICKS);
        while (budget > 0 && !repeats.isEmpty() && now - repeats.element().at() >= 0) {
            Repeat due = repeats.remove();
            Waitlist list = due.list();
            if (list.requests == due.request() && list.released == 0) {
                budget--;
                request(list);
            }
        }
    }

    /** One alert for each of the first few receivers whose senders have waited about a second. */
    void addAlerts(List<DepotStatus.Alert> alerts, int most) {
        lists.values().stream()
                .filter(list -> !list.unknownName && list.senders.size() > 1)
                .limit(most)
                .forEach(list -> alerts.add(new DepotStatus.Alert(
                        "mail-held",
                        list.key.receiver(),
                        list.senders.size() + " senders wait, because " + list.reason())));
    }

    void forEachAwaitingRoom(Consumer<Transmission> action) {
        for (Waitlist list : lists.values()) {
            if (!list.unknownName) {
                list.senders.forEach(action);
            }
        }
    }

    void forEachAwaitingName(Consumer<Resident> action) {
        for (Waitlist list : lists.values()) {
            for (Transmission next = list.unknownName ? list.senders.first() : null; next != null; next = next.after) {
                if (awaitsUnknownName(next)) {
                    action.accept(next.sender);
                }
            }
        }
    }
}
