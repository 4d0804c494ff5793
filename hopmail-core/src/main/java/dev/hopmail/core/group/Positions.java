package dev.hopmail.core.group;

import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How far other groups' logs had got when this member last heard from them. A frame follows its sender's position, and an
 * entry holds the positions heard before it was cut. So a log that rests on another's entry always says so, and copies of
 * the two can be compared.
 */
final class Positions {
    /** What one link has carried. Its successor starts again, since the last frames may have been lost. */
    private static final class Told {
        final Link link;
        final Map<Integer, LogPosition> others = new HashMap<>();
        long ownIndex;

        Told(Link link) {
            this.link = link;
        }
    }

    private final GroupContext<?> context;
    private final LongSupplier appliedIndex;
    private final Map<Integer, LogPosition> heard = new TreeMap<>();
    private final Int2ObjectHashMap<Told> told = new Int2ObjectHashMap<>();
    private Map<Integer, LogPosition> unlogged = new TreeMap<>();

    Positions(GroupContext<?> context, LongSupplier appliedIndex) {
        this.appliedIndex = appliedIndex;
        this.context = context;
    }

    /** Precedes a frame to that group. */
    void tell(int group, Link link, Frame.Basis basis) {
        if (basis == Frame.Basis.NONE) {
            return;
        }
        boolean relayed = basis == Frame.Basis.RELAYED;
        Told last = told.get(group);
        if (last == null || !last.link.equals(link)) {
            last = new Told(link);
            told.put(group, last);
        }
        long index = context.leading() ? appliedIndex.getAsLong() : last.ownIndex;
        if (index == last.ownIndex && !relayed) {
            return;
        }
        Map<Integer, LogPosition> news = new TreeMap<>();
        if (index != last.ownIndex) {
            last.ownIndex = index;
            news.put(context.group(), new LogPosition(index, context.term()));
        }
        if (relayed) {
            for (Map.Entry<Integer, LogPosition> each : heard.entrySet()) {
                if (each.getKey() != group
                        && !each.getValue().equals(last.others.put(each.getKey(), each.getValue()))) {
                    news.put(each.getKey(), each.getValue());
                }
            }
        }
        if (!news.isEmpty()) {
            link.send(new GroupFrame.Reached(news));
        }
    }

    void hear(GroupFrame.Reached reached) {
        reached.positions().forEach((group, position) -> {
            if (position.after(heard.getOrDefault(group, LogPosition.START))) {
                heard.put(group, position);
                unlogged.put(group, position);
            }
        });
    }

    /** What it proposed in an earlier term may not have committed. */
    void lead() {
        unlogged.putAll(heard);
    }

    /** What the entry that is being cut must hold, if anything. */
    @Nullable
    Map<Integer, LogPosition> takeUnlogged() {
        if (unlogged.isEmpty()) {
            return null;
        }
        Map<Integer, LogPosition> taken = unlogged;
        unlogged = new TreeMap<>();
        return taken;
    }
}
