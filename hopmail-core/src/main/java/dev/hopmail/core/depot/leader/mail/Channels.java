package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.ActiveSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A leader's channels: for each group, one for small letters and one for large. A tick reviews only those that need it. Any other
 * is reviewed when it is next asked for, as of the last tick.
 */
final class Channels {
    static final int BULK_BYTES = 16 << 10;

    private final GroupContext<DepotRecord> context;
    private final Int2ObjectHashMap<Channel> byKey = new Int2ObjectHashMap<>();
    private final ActiveSet<Channel> byNumber = new ActiveSet<>();
    private long tickedAt;

    Channels(GroupContext<DepotRecord> context) {
        this.context = context;
        this.tickedAt = context.env().nanos();
    }

    Channel to(int group, boolean bulk) {
        int key = 2 * group + (bulk ? 1 : 0);
        Channel channel = byKey.get(key);
        if (channel == null) {
            int number = byNumber.size();
            channel = new Channel(number, group, bulk, context, () -> byNumber.wake(number));
            byKey.put(key, channel);
            byNumber.add(channel);
        }
        return current(channel);
    }

    private Channel current(Channel channel) {
        if (channel.reviewedAt - tickedAt < 0) {
            channel.review(context, tickedAt);
        }
        return channel;
    }

    /** Those that it has to that group. */
    List<Channel> of(int group) {
        return Stream.of(byKey.get(2 * group), byKey.get(2 * group + 1))
                .filter(Objects::nonNull)
                .toList();
    }

    Channel get(int number) {
        return current(byNumber.get(number));
    }

    /** That group is out of reach, and its channels must note since when. */
    void disconnected(int group) {
        of(group).forEach(channel -> byNumber.wake(channel.number));
    }

    /** Reviews each that needs it, and then gives it to the action. */
    void tick(long now, Consumer<Channel> action) {
        tickedAt = now;
        byNumber.visit(channel -> {
            context.count(Counter.TICK_VISITS);
            channel.review(context, now);
            action.accept(channel);
            return channel.needsTicks();
        });
    }

    /** By number. Among them are all with a transmission on a list. */
    List<Channel> active() {
        return byNumber.active();
    }

    /** Checks that ticks miss none, by a pass over them all. */
    void audit() {
        for (int number = 0; number < byNumber.size(); number++) {
            Channel channel = byNumber.get(number);
            Invariant.check(
                    byNumber.isActive(number) || (!channel.needsTicks() && context.connected(channel.group)),
                    "a channel that waits or is out of reach is visited");
        }
    }
}
