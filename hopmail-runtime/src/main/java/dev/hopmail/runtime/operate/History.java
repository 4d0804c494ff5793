package dev.hopmail.runtime.operate;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Client;
import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.Problem;
import dev.hopmail.core.feed.Feed;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the feeds say of one agent or one device. */
public final class History {
    /**
     * The latest that were found, oldest first.
     *
     * @param notes each way in which there may have been more
     */
    public record Found<T>(List<T> items, List<String> notes) {}

    /** A command's record, and those of how it ended and was resolved. */
    public record Command(FeedRecord recorded, List<FeedRecord> outcomes) {}

    private History() {}

    /** All that an agent has done, in whichever feed. */
    public static Found<FeedRecord> of(Client client, String agent, int limit) {
        Limits.checkName("an agent's", agent);
        TreeMap<Long, FeedRecord> latest = new TreeMap<>();
        for (FeedInfo feed : client.feeds().join()) {
            scan(client, FeedQuery.of(feed.name()).agent(agent), record -> {
                latest.put(record.sequence(), record);
                if (latest.size() - 1 > limit) {
                    latest.pollFirstEntry();
                }
            });
        }
        return found(List.copyOf(latest.values()), limit, client.feeds().join().stream());
    }

    /** The commands to a device, or of an agent. Either may be empty. */
    public static Found<Command> why(Client client, String device, String agent, int limit) {
        Map<String, Command> byId = new HashMap<>();
        // By time, since one partition may be searched far ahead of another.
        TreeSet<Command> latest = new TreeSet<>(Comparator.comparing(
                Command::recorded,
                Comparator.comparing(FeedRecord::time)
                        .thenComparingInt(FeedRecord::partition)
                        .thenComparingLong(FeedRecord::offset)));
        String feed = Feed.COMMANDS.word();
        scan(client, FeedQuery.of(feed).device(device).agent(agent), record -> {
            Command known = byId.get(record.detail("id"));
            if (known != null) {
                known.outcomes().add(record);
            } else if (record.topic().equals("recorded")) {
                latest.add(byId.computeIfAbsent(record.detail("id"), _ -> new Command(record, new ArrayList<>())));
            }
            if (latest.size() - 1 > limit) {
                byId.remove(latest.removeFirst().recorded().detail("id"));
            }
        });
        return found(
                List.copyOf(latest),
                limit,
                client.feeds().join().stream().filter(info -> info.name().equals(feed)));
    }

    /** The messages that an agent has rejected, or any agent for an empty name. */
    public static Found<FeedRecord> rejects(Client client, String agent, int limit) {
        TreeSet<FeedRecord> latest = new TreeSet<>(Comparator.comparing(FeedRecord::time)
                .thenComparingInt(FeedRecord::partition)
                .thenComparingLong(FeedRecord::offset));
        String feed = Feed.REJECTS.word();
        scan(client, FeedQuery.of(feed).agent(agent), record -> {
            latest.add(record);
            if (latest.size() - 1 > limit) {
                latest.pollFirst();
            }
        });
        return found(
                List.copyOf(latest),
                limit,
                client.feeds().join().stream().filter(info -> info.name().equals(feed)));
    }

    /** Passes over what is trimmed meanwhile, since the notes tell of all that has been. */
    private static void scan(Client client, FeedQuery query, Consumer<FeedRecord> action) {
        FeedPage page = new FeedPage(List.of(), FeedPage.START, true);
        while (page.more()) {
            try {
                page = client.feed(query, page.cursor()).join();
                page.records().forEach(action);
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof FeedBreak gap) || gap.problem() != Problem.GAP) {
                    throw e;
                }
                page = new FeedPage(List.of(), gap.cursor(), true);
            }
        }
    }

    private static <T> Found<T> found(List<T> items, int limit, Stream<FeedInfo> feeds) {
        Set<String> notes = new LinkedHashSet<>();
        boolean cut = items.size() > limit;
        if (cut) {
            notes.add("There are earlier ones, which a higher limit shows.");
        }
        feeds.forEach(feed -> {
            if (!cut && feed.wholeSince() != null) {
                notes.add("Records of the feed " + feed.name() + " until "
                        + feed.wholeSince().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS) + " may have been trimmed.");
            }
            if (feed.restored() != null) {
                notes.add("The restore at " + feed.restored().truncatedTo(ChronoUnit.SECONDS)
                        + " took back all records after its backup, though their commands may have acted.");
            }
        });
        return new Found<>(cut ? items.subList(1, items.size()) : items, List.copyOf(notes));
    }
}
