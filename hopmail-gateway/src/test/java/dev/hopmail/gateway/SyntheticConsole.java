package dev.hopmail.gateway;

import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.status.StatusFeed;
import dev.hopmail.gateway.status.SyntheticFleet;
import java.io.IOException;

/** Serves the overview of a made-up fleet until standard input ends, for timing the console. Agents' pages fail. */
public final class SyntheticConsole {
    private SyntheticConsole() {}

    public static void main(String[] args) throws IOException {
        SyntheticFleet fleet = new SyntheticFleet();
        long start = System.nanoTime();
        StatusFeed status = new StatusFeed(() -> fleet.at((System.nanoTime() - start) / 1e9));
        try (LocalConsole console =
                new LocalConsole(null, new Identity(Identity.Role.ADMIN, "viewer"), "synthetic", 0, status)) {
            console.offerLinks(System.in, System.out::println);
        }
    }
}
