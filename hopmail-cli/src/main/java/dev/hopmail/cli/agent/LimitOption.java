package dev.hopmail.cli.agent;

import picocli.CommandLine.Option;

/** {@code --limit}, for the commands that list. */
final class LimitOption {
    @Option(names = "--limit", paramLabel = "N", description = "The most to list. Default: ${DEFAULT-VALUE}")
    private int limit = 50;

    void check() {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1");
        }
    }

    int value() {
        return limit;
    }
}
