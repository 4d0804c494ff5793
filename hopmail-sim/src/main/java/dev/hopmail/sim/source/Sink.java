package dev.hopmail.sim.source;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.util.Map;

/** Counts each source's records, and fails the seed at one that is not the next. */
record Sink(World world, Map<String, Integer> handled) implements Agent {
    static final String TYPE = "Sink";
    static final String RETIRE = "retire";

    static StateKey<Integer> countOf(String source) {
        return StateKey.of(source, Integer.class);
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        Topic.Entry entry = message.as(Topic.Entry.class);
        String source = message.sender().contains(Relay.DEVICE)
                ? Relay.DEVICE
                : message.sender().substring(1);
        int count = turn.get(countOf(source), 0);
        if (entry.index() != count) {
            world.fail(new Violation("SourcesOnce", entry + " of " + source + " came after " + count + " records"));
        }
        turn.set(countOf(source), count + 1);
        handled.merge(source + " " + entry.agent(), count + 1, Math::max);
        if (entry.deed().equals(RETIRE)) {
            turn.retire();
        } else if (!entry.deed().isEmpty()) {
            turn.hop(entry.deed());
        }
    }
}
