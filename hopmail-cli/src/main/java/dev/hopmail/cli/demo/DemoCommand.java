package dev.hopmail.cli.demo;

import dev.hopmail.cli.Output;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hopmail demo}. */
@Command(
        name = "demo",
        description = "Run a real local cluster, kill a host in the middle of a hop, and check the ledger.")
public final class DemoCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Consumer<String> story = sentence -> output.progress(
                String.format(Locale.ROOT, "%5.1f s  %s", (System.nanoTime() - startNanos) / 1e9, sentence));
        Ledger ledger;
        try (Stage stage = new Stage(story)) {
            ledger = new Demo(stage, story).run();
            if (ledger.right()) {
                stage.discardFiles();
            }
        }
        output.print(ledger, () -> ledger.print(output));
        return ledger.right() ? 0 : 1;
    }
}
