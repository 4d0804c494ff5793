package dev.hopmail.gateway.api;

import dev.hopmail.client.Problem;
import dev.hopmail.gateway.http.HttpProblem;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the memory of listings under way. What one will find is unknown, so each waits for room for the most that it could. */
final class ListingRoom {
    /** Two of the largest listings, or about 80 MiB of the longest names. */
    private static final int NAMES = 2 * mostNamesHeld(100_001);

    private static final int NAMES_PER_DESCRIPTION = 8;

    private final Semaphore free = new Semaphore(NAMES, true);
    private final Duration patience;

    ListingRoom(Duration patience) {
        this.patience = patience;
    }

    <T> T forNames(int limit, Supplier<T> listing) {
        return within(mostNamesHeld(limit), listing);
    }

    <T> T forAgents(int limit, Supplier<T> listing) {
        return within(NAMES_PER_DESCRIPTION * mostNamesHeld(limit), listing);
    }

    /** What a listing has found, and what it reads ahead from the depots. */
    private static int mostNamesHeld(int limit) {
        return limit + Math.min(65_536, 4 * limit);
    }

    private <T> T within(int names, Supplier<T> listing) {
        if (!reserve(names)) {
            throw HttpProblem.of(Problem.OVERLOADED, "this gateway has too many listings in progress; try again");
        }
        try {
            return listing.get();
        } finally {
            free.release(names);
        }
    }

    private boolean reserve(int names) {
        try {
            return free.tryAcquire(names, patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
