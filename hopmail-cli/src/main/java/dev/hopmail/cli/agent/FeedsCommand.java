package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.FeedInfo;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail feeds}. */
@Command(name = "feeds", description = "Show how much history each feed keeps, or change that.")
public final class FeedsCommand extends ClientCommand {
    private static final int MIB = 1 << 20;

    @Option(
            names = "--keep",
            paramLabel = "FEED=MIB",
            description = "Let each partition of that feed keep so many mebibytes. Less trims it at once.")
    private Map<String, Integer> keep = new LinkedHashMap<>();

    @Override
    protected void prepare() {
        keep.forEach((feed, mebibytes) -> {
            if (mebibytes < 1 || mebibytes > 1_024) {
                throw new IllegalArgumentException(
                        "--keep takes 1 to 1024 mebibytes for " + feed + ", not " + mebibytes);
            }
        });
    }

    @Override
    protected void run(ClientNode client) {
        keep.forEach((feed, mebibytes) -> {
            // First, since an order that fails may have trimmed some partitions.
            String asked = "asked each partition to keep " + mebibytes + " MiB";
            client.call(
                            ClusterMap.ROSTER,
                            new RosterRequest.Note(
                                    "resize feed", Feed.named(feed).word(), asked))
                    .join();
            client.keepFeed(feed, (long) mebibytes * MIB).join();
        });
        List<FeedInfo> feeds = client.feeds().join();
        Table table = new Table("FEED", "RECORDS", "MIB", "KEEPS", "TRIMMED", "WHOLE SINCE");
        for (FeedInfo feed : feeds) {
            table.row(
                    feed.name(),
                    feed.records(),
                    Math.ceilDiv(feed.bytes(), MIB),
                    feed.partitions() + " x " + feed.partitionBytes() / MIB + " MiB",
                    feed.trimmed(),
                    feed.wholeSince() == null ? "its start" : FeedText.time(feed.wholeSince()));
        }
        output.print(feeds, () -> table.print(output.out()));
    }
}
