package dev.hopmail.sim;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A range of seeds, both ends included. */
public record Seeds(long first, long last) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,15})(?:\\s*-\\s*(\\d{1,15}))?");

    public Seeds {
        if (last < first) {
            throw new IllegalArgumentException("the range " + first + "-" + last + " ends before it starts");
        }
    }

    /** Reads {@code 7} or {@code 1-500}. */
    public static Seeds parse(String text) {
        var match = FORM.matcher(text.strip());
        if (!match.matches()) {
            throw new IllegalArgumentException("'" + text + "' is neither a seed such as 7 nor a range such as 1-500");
        }
        long first = Long.parseLong(match.group(1));
        return new Seeds(first, match.group(2) == null ? first : Long.parseLong(match.group(2)));
    }

    public long count() {
        return last - first + 1;
    }

    /** Runs seeds side by side, and hands over their reports one at a time until told to stop by a false. */
    public void run(int threads, LongFunction<Report> simulation, Predicate<Report> carryOn) {
        AtomicLong next = new AtomicLong(first);
        Object turn = new Object();
        Runnable worker = () -> {
            for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
                Report report = simulation.apply(seed);
                synchronized (turn) {
                    if (!carryOn.test(report)) {
                        next.set(last + 1);
                    }
                }
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
