package dev.hopmail.cli.cluster;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Counts the numbers 1, 2, 3 as they come, and hops round the hosts meanwhile. */
public final class Tally implements Agent {
    static final StateKey<Count> COUNT = StateKey.of("count", Count.class);

    /** The next number, and a host to hop to or none. */
    public record Next(long number, String hop) {}

    /** The last number, and how many were not one more than the number before. */
    public record Count(long last, long outOfStep) {}

    @Override
    public void onMessage(Turn turn, Message message) {
        Next next = message.as(Next.class);
        Count count = turn.get(COUNT, new Count(0, 0));
        turn.set(COUNT, new Count(next.number(), count.outOfStep() + (next.number() == count.last() + 1 ? 0 : 1)));
        if (!next.hop().isEmpty() && !next.hop().equals(turn.host())) {
            turn.hop(next.hop());
        }
    }

    /** A class path entry that makes this a built-in type. */
    static Path listedIn(Path folder) throws IOException {
        Path services = Files.createDirectories(folder.resolve("types/META-INF/services"));
        Files.writeString(services.resolve(Agent.class.getName()), Tally.class.getName());
        return folder.resolve("types");
    }
}
