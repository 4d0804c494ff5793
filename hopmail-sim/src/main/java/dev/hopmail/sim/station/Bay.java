package dev.hopmail.sim.station;

import dev.hopmail.api.Agent;
import dev.hopmail.api.EventGap;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.List;
import java.util.Map;

/** Notes each event and gap under its number, so that a turn which runs again changes nothing. It hops, and its tail with it. */
record Bay(Map<Integer, Object> heard, List<String> hosts) implements Agent {
    static final String TYPE = "Bay";
    static final String NAME = "bay";

    private static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);
    private static final int MESSAGES_A_HOP = 100;

    @Override
    public void onMessage(Turn turn, Message message) {
        int count = turn.get(COUNT, 0);
        heard.put(count, message.is(EventGap.class) ? message.as(EventGap.class) : message.as(Station.Event.class));
        turn.set(COUNT, count + 1);
        if (count % MESSAGES_A_HOP == MESSAGES_A_HOP - 1) {
            turn.hop(hosts.get(count / MESSAGES_A_HOP % hosts.size()));
        }
    }
}
