package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.AddressTable;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Learns who lives at the other depots. No bulletin tells of an agent that stays put, and among many depots each writes to
 * it too seldom to keep a hint. So each letter that needed a detour fetches a page of its receiver's neighbours. See
 * journal/address-books.md.
 */
public final class AddressBook {
    /** Small enough to wait for another frame's packet. */
    private static final int PAGE_AGENTS = 900;

    private static final int ASKS_A_TICK = 1;
    private static final int ANSWERS_A_TICK = 3;
    private static final long ANSWER_NANOS = 1_000_000_000;
    /** Between two readings of a whole depot. */
    private static final long REST_NANOS = 60_000_000_000L;
    /** A depot is read again only after so many misses for each page, since agents on their way always cause a few. */
    private static final int MISSES_FOR_A_PAGE = 32;
    /** A full table may be full of agents that have retired. */
    private static final long FULL_TABLE_NANOS = 600_000_000_000L;

    private static final int READING_BYTES = 4 * Integer.BYTES + Long.BYTES;

    /** How far one depot's residents have been read. */
    private static final class Reading {
        int next;
        int pages;
        /** Before the next reading. */
        int missesLeft;

        long askAt;

        Reading(long now) {
            askAt = now;
        }
    }

    private final GroupContext<?> context;
    private final DepotState state;
    private final Int2ObjectHashMap<Reading> readings = new Int2ObjectHashMap<>();
    private final Name name = new Name();
    private @Nullable AddressTable table;
    private long begunAt;
    private int asks;
    private int answers;

    public AddressBook(GroupContext<?> context, DepotState state) {
        this.context = context;
        this.state = state;
    }

    /** It names the first incarnation, so that any other word of that agent outranks it. */
    Place placeOf(long hintKey) {
        int depot = table == null ? AddressTable.NOWHERE : table.depotOf((int) hintKey);
        return depot == AddressTable.NOWHERE || depot == context.group() || !context.connected(depot)
                ? Place.UNKNOWN
                : new Place(depot, 1);
    }

    public void correct(long hintKey, int depot) {
        if (table != null && depot != AddressTable.NOWHERE) {
            table.put((int) hintKey, depot);
        }
    }

    /** A letter from here has been passed on to that depot. Call it before {@link #correct}. */
    void detoured(String receiver, int depot) {
        if (!pays() || depot == context.group() || !context.connected(depot)) {
            return;
        }
        long now = context.env().nanos();
        Reading reading = readings.computeIfAbsent(depot, (int _) -> new Reading(now));
        if (reading.missesLeft > 0) {
            // Only lone letters go by the book, so others take detours that no reading would spare them.
            boolean listed = table != null && table.depotOf((int) Hints.key(Name.of(receiver))) == depot;
            reading.missesLeft -= listed ? 0 : 1;
        } else if (asks < ASKS_A_TICK && now - reading.askAt >= 0) {
            asks++;
            reading.askAt = now + ANSWER_NANOS;
            context.send(depot, new RouteFrame.AskAddresses(reading.next));
        }
    }

    private boolean pays() {
        int least = context.tuning().addressDepots();
        return least > 0 && context.topology().depots().size() >= least && (table == null || !table.full());
    }

    /** A question that finds it busy is dropped, and a later detour repeats it. */
    public void answer(int depot, RouteFrame.AskAddresses ask) {
        if (answers++ >= ANSWERS_A_TICK || context.overloaded() || !context.hasRoom(depot)) {
            return;
        }
        ByteBuffer keys = ByteBuffer.allocate(PAGE_AGENTS * Integer.BYTES);
        int next = state.page(ask.from(), PAGE_AGENTS, agent -> keys.putInt((int) Hints.key(agent.name(name))));
        context.send(depot, new RouteFrame.Addresses(Arrays.copyOf(keys.array(), keys.position()), next));
    }

    public void read(int depot, RouteFrame.Addresses page) {
        Reading reading = readings.get(depot);
        if (reading == null) {
            return;
        }
        long now = context.env().nanos();
        AddressTable filled = table();
        for (ByteBuffer keys = ByteBuffer.wrap(page.keys()); keys.remaining() >= Integer.BYTES; ) {
            filled.put(keys.getInt(), depot);
        }
        context.count(Counter.ADDRESS_PAGES);
        reading.next = page.next();
        reading.pages++;
        reading.askAt = now;
        if (page.next() == 0) {
            reading.askAt += REST_NANOS;
            reading.missesLeft = MISSES_FOR_A_PAGE * reading.pages;
            reading.pages = 0;
        }
    }

    private AddressTable table() {
        if (table == null) {
            table = new AddressTable(mostBytes());
            begunAt = context.env().nanos();
        }
        return table;
    }

    /** For a successor's {@link #mergeAddresses}. */
    public Iterator<byte[]> addresses() {
        return table == null ? Collections.emptyIterator() : table.pieces();
    }

    public void mergeAddresses(byte[] piece) {
        table().merge(piece);
    }

    /** How far it has read each depot, for a successor's {@link #mergeReadings}. That would otherwise read them all again. */
    public Iterator<byte[]> readings() {
        long now = context.env().nanos();
        ByteBuffer out = ByteBuffer.allocate(readings.size() * READING_BYTES);
        readings.forEachInt((depot, reading) -> out.putInt(depot)
                .putInt(reading.next)
                .putInt(reading.pages)
                .putInt(reading.missesLeft)
                .putLong(reading.askAt - now));
        return readings.isEmpty()
                ? Collections.emptyIterator()
                : List.of(out.array()).iterator();
    }

    public void mergeReadings(byte[] piece) {
        long now = context.env().nanos();
        for (ByteBuffer in = ByteBuffer.wrap(piece); in.remaining() >= READING_BYTES; ) {
            Reading reading = new Reading(now);
            readings.put(in.getInt(), reading);
            reading.next = in.getInt();
            reading.pages = in.getInt();
            reading.missesLeft = in.getInt();
            reading.askAt += in.getLong();
        }
    }

    /** Takes over the book that this member was briefed with, before it has learnt anything itself. */
    public void inherit(AddressBook briefed) {
        table = briefed.table;
        begunAt = briefed.begunAt;
        readings.putAll(briefed.readings);
    }

    /** Beside the budget, as hints are: a 32nd as much for one leader, and an eighth if a server led all its depots. */
    private long mostBytes() {
        int depots = context.topology().depotsOn(context.server()).size();
        return context.headroom().budget() / Math.max(32, 8L * depots);
    }

    void tick(long now) {
        asks = 0;
        answers = 0;
        if (table != null && table.full() && now - begunAt > FULL_TABLE_NANOS) {
            table = null;
            readings.clear();
        }
    }
}
