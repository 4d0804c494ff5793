package dev.hopmail.gateway.api;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldStatus;
import java.util.List;
import java.util.function.Function;

/** Holds as HTTP shows them. Each may wait for every host, so a list shares a fixed number of names among them, and counts the rest. */
final class HoldViews {
    /** So one hold names a whole fleet. */
    static final int HOSTS = 40_000;

    static final int ATTEMPTS = 10_000;

    record Status(
            Hold hold,
            boolean inForce,
            List<String> pendingHosts,
            int pendingHostsOmitted,
            List<Integer> depotsLacking,
            boolean rosterHasIt,
            List<HoldStatus.OpenAttempt> attempts,
            int attemptsOmitted) {}

    record Listing(List<Status> holds, boolean complete) {}

    private HoldViews() {}

    static Status whole(HoldStatus status) {
        return of(status, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    static Listing of(HoldList list) {
        int hosts = share(list, HoldStatus::pendingHosts, HOSTS);
        int attempts = share(list, HoldStatus::attempts, ATTEMPTS);
        return new Listing(
                list.holds().stream().map(status -> of(status, hosts, attempts)).toList(), list.complete());
    }

    /** The most that each may have. What the short lists leave goes to the long ones, and none that has any shows none. */
    private static int share(HoldList list, Function<HoldStatus, List<?>> part, int room) {
        int[] sizes =
                list.holds().stream().map(part).mapToInt(List::size).sorted().toArray();
        int left = room;
        for (int i = 0; i < sizes.length; i++) {
            int even = left / (sizes.length - i);
            if (sizes[i] > even) {
                return Math.max(1, even);
            }
            left -= sizes[i];
        }
        return room;
    }

    private static Status of(HoldStatus status, int mostHosts, int mostAttempts) {
        int hosts = Math.min(mostHosts, status.pendingHosts().size());
        int attempts = Math.min(mostAttempts, status.attempts().size());
        return new Status(
                status.hold(),
                status.inForce(),
                status.pendingHosts().subList(0, hosts),
                status.pendingHosts().size() - hosts,
                status.depotsLacking(),
                status.rosterHasIt(),
                status.attempts().subList(0, attempts),
                status.attempts().size() - attempts + status.attemptsOmitted());
    }
}
