package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Output;
import java.util.List;

/** How {@code init} and {@code status} say what a layout cannot survive. */
final class ExposureText {
    private ExposureText() {}

    static void print(List<String> failures, Output output) {
        if (!failures.isEmpty()) {
            output.line("");
            output.line(
                    "This layout cannot survive these without a stall (see \"Group sizes\" in docs/operating/replication.md):");
            failures.forEach(failure -> output.line("  - " + failure));
        }
    }
}
