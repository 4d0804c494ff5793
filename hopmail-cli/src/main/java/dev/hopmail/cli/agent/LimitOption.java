package dev.hopmail.cli.agent;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --limit}, for the commands that list. */
final class LimitOption {
    private static final int USUAL = 50;

    @Option(names = "--limit", paramLabel = "N", description = "The most to list. Default: " + USUAL)
    private @Nullable Integer limit;

    void check() {
        if (value() < 1) {
            throw new IllegalArgumentException("--limit must be at least 1");
        }
    }

    int value() {
        return limit == null ? USUAL : limit;
    }

    boolean given() {
        return limit != null;
    }
}
