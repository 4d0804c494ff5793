package dev.hopmail.cli.agent;

import dev.hopmail.cli.Failures;
import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.gateway.api.FeedViews;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail watch}. */
@Command(
        name = "watch",
        description = "Follow commands, creations, retirements and emits as they commit.",
        footer = {"", "With --json each line is a page with its cursor, or a break with its code."})
public final class WatchCommand extends ClientCommand {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(arity = "0..1", paramLabel = "FEED", description = "Only this feed. See: hopmail feeds")
    private @Nullable String feed;

    @Option(names = "--topic", paramLabel = "TOPIC", description = "Only this topic.")
    private String topic = "";

    @Option(names = "--agent", paramLabel = "NAME", description = "Only this agent.")
    private String agent = "";

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only agents whose names begin so.")
    private String prefix = "";

    @Option(names = "--device", paramLabel = "NAME", description = "Only commands to this device.")
    private String device = "";

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Where to begin: start, end, or a cursor of FEED. Default: ${DEFAULT-VALUE}")
    private String after = FeedPage.END;

    @Option(names = "--once", description = "Stop at the newest record, instead of waiting for more.")
    private boolean once;

    @Override
    protected void run(ClientNode client) {
        List<String> feeds = feed != null
                ? List.of(feed)
                : client.feeds().join().stream().map(FeedInfo::name).toList();
        Map<String, CompletableFuture<FeedPage>> reads = new LinkedHashMap<>();
        feeds.forEach(name -> reads.put(name, client.feed(query(name), after)));
        while (!reads.isEmpty() && !output.out().checkError()) {
            CompletableFuture.anyOf(reads.values().toArray(CompletableFuture<?>[]::new))
                    .handle((_, _) -> true)
                    .join();
            for (String name : feeds) {
                reads.computeIfPresent(name, (_, read) -> read.isDone() ? next(client, name, show(name, read)) : read);
            }
        }
    }

    private FeedQuery query(String name) {
        return FeedQuery.of(name).topic(topic).agent(agent).prefix(prefix).device(device);
    }

    private @Nullable CompletableFuture<FeedPage> next(ClientNode client, String name, FeedPage last) {
        if (once) {
            return last.more() ? client.feed(query(name), last.cursor()) : null;
        }
        return client.feed(query(name).waiting(PATIENCE), last.cursor()).exceptionallyCompose(thrown -> {
            if (Failures.unwrap(thrown) instanceof HopmailException late && late.problem() == Problem.TIMEOUT) {
                output.progress("Still waiting for the feed " + name + ": " + late.getMessage());
                return CompletableFuture.completedFuture(new FeedPage(List.of(), last.cursor(), true));
            }
            return CompletableFuture.failedFuture(thrown);
        });
    }

    private FeedPage show(String name, CompletableFuture<FeedPage> read) {
        try {
            FeedPage page = read.join();
            output.print(
                    FeedViews.page(page),
                    () -> page.records()
                            .forEach(record -> output.line(
                                    FeedText.time(record.time()) + "  " + record.agent() + " " + FeedText.of(record))));
            return page;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof FeedBreak broken)) {
                throw e;
            }
            Map<String, Object> view = new TreeMap<>(FeedViews.broken(broken));
            view.put("code", Words.of(broken.problem()).replace('_', '-'));
            output.print(view, "BREAK in the feed " + name + ": " + broken.getMessage());
            return new FeedPage(List.of(), broken.cursor(), true);
        }
    }
}
