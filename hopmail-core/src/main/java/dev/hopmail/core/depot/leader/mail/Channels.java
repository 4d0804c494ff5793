package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/** A leader's channels: for each group, one for small letters and one for large. */
final class Channels {
    static final int BULK_BYTES = 16 << 10;

    private final GroupContext<DepotRecord> context;
    private final Int2ObjectHashMap<Channel> byKey = new Int2ObjectHashMap<>();
    private final List<Channel> byNumber = new ArrayList<>();

    Channels(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    Channel to(int group, boolean bulk) {
        int key = 2 * group + (bulk ? 1 : 0);
        Channel channel = byKey.get(key);
        if (channel == null) {
            channel = new Channel(byNumber.size(), group, bulk, context);
            byKey.put(key, channel);
            byNumber.add(channel);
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
        return byNumber.get(number);
    }

    /** By number. It grows as mail is sent. */
    List<Channel> all() {
        return byNumber;
    }
}
