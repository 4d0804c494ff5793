package dev.hopmail.runtime.operate;

import dev.hopmail.api.Limits;
import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.LateHistory;
import dev.hopmail.core.feed.Feed;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One search of the feeds, for what they say of an agent or a device. */
public final class History {
    /**
     * The latest that were found, oldest first.
     *
     * @param notes each way in which there may have been more
     */
    public record Found<T>(List<T> items, List<String> notes) {}

    /** A command's record, and those of how it ended and was resolved. */
    public record Command(FeedRecord recorded, List<FeedRecord> outcomes) {}

    /** Since one partition may be searched far ahead of another. */
    private static final Comparator<FeedRecord> BY_TIME = Comparator.comparing(FeedRecord::time)
            .thenComparingInt(FeedRecord::partition)
            .thenComparingLong(FeedRecord::offset);

    private final BiFunction<FeedQuery, String, CompletableFuture<FeedPage>> pages;
    private final Supplier<List<FeedInfo>> feeds;
    private final String agent;
    private final int limit;
    private final Set<String> notes = new LinkedHashSet<>();

    History(
            BiFunction<FeedQuery, String, CompletableFuture<FeedPage>> pages,
            Supplier<List<FeedInfo>> feeds,
            String agent,
            int limit) {
        this.pages = pages;
        this.feeds = feeds;
        this.agent = agent;
        this.limit = limit;
    }

    /** Asks the depots first, or a record could leave its outbox between the search and that question. */
    private static History begin(ClientNode client, String agent, int limit) {
        History search = new History(client::feed, () -> client.feedsAt(agent).join(), agent, limit);
        LateHistory.reason(client, agent)
                .join()
                .ifPresent(why -> search.notes.add("Records may still be on their way, though their commands may have"
                        + " acted: " + why + ". See: hopmail status"));
        return search;
    }

    /** All that an agent has done, in whichever feed. */
    public static Found<FeedRecord> of(ClientNode client, String agent, int limit) {
        return begin(client, Limits.checkName("an agent's", agent), limit).all();
    }

    /** The commands to a device, or of an agent. Either may be empty. */
    public static Found<Command> why(ClientNode client, String device, String agent, int limit) {
        return begin(client, agent, limit).commands(device);
    }

    /** The messages that an agent has rejected, or any agent for an empty name. */
    public static Found<FeedRecord> rejects(ClientNode client, String agent, int limit) {
        return begin(client, agent, limit).allIn(Feed.REJECTS.word());
    }

    private Found<FeedRecord> allIn(String feed) {
        TreeSet<FeedRecord> latest = new TreeSet<>(BY_TIME);
        var _ = scan(FeedQuery.of(feed).agent(agent), FeedPage.START, record -> keep(latest, record));
        return found(List.copyOf(latest), FeedRecord::time, feed::equals);
    }

    Found<FeedRecord> all() {
        TreeSet<FeedRecord> latest = new TreeSet<>(Comparator.comparingLong(FeedRecord::sequence));
        Map<FeedQuery, String> cursors = new LinkedHashMap<>();
        for (FeedInfo feed : feeds.get()) {
            FeedQuery query = FeedQuery.of(feed.name()).agent(agent);
            cursors.put(query, scan(query, FeedPage.START, record -> keep(latest, record)));
        }
        // A feed may have grown while a later one was read, which would leave a hole before the newest record.
        long newest = latest.isEmpty() ? -1 : latest.last().sequence();
        cursors.forEach((query, cursor) -> {
            var _ = scan(query, cursor, record -> {
                if (record.sequence() < newest) {
                    keep(latest, record);
                }
            });
        });
        return found(List.copyOf(latest), FeedRecord::time, _ -> true);
    }

    Found<Command> commands(String device) {
        Map<String, Command> byId = new HashMap<>();
        TreeSet<Command> latest = new TreeSet<>(Comparator.comparing(Command::recorded, BY_TIME));
        TreeSet<FeedRecord> otherOutcomes = new TreeSet<>(BY_TIME);
        String feed = Feed.COMMANDS.word();
        var _ = scan(FeedQuery.of(feed).device(device).agent(agent), FeedPage.START, record -> {
            Command known = byId.get(record.detail("id"));
            if (known != null) {
                known.outcomes().add(record);
            } else if (record.topic().equals("recorded")) {
                latest.add(byId.computeIfAbsent(record.detail("id"), _ -> new Command(record, new ArrayList<>())));
            } else {
                keep(otherOutcomes, record);
            }
            if (latest.size() - 1 > limit) {
                Command oldest = latest.removeFirst();
                byId.remove(oldest.recorded().detail("id"));
                oldest.outcomes().forEach(outcome -> keep(otherOutcomes, outcome));
            }
        });
        if (latest.size() > limit) {
            otherOutcomes.addAll(latest.first().outcomes());
        }
        // One that was given long ago may be the last to have acted.
        if (!otherOutcomes.isEmpty()
                && latest.stream()
                        .flatMap(command -> command.outcomes().stream())
                        .allMatch(outcome -> BY_TIME.compare(outcome, otherOutcomes.last()) <= 0)) {
            FeedRecord end = otherOutcomes.last();
            notes.add("The last command to end is not shown: " + end.detail("id") + " to " + end.device() + ", "
                    + end.detail("status") + " at " + end.time().truncatedTo(ChronoUnit.MILLIS)
                    + ". It is past the limit, or was given before the oldest record that is kept.");
        }
        return found(List.copyOf(latest), command -> command.recorded().time(), feed::equals);
    }

    /** Keeps one more than the limit, which tells that there are earlier ones. */
    private void keep(NavigableSet<FeedRecord> latest, FeedRecord record) {
        latest.add(record);
        if (latest.size() - 1 > limit) {
            latest.pollFirst();
        }
    }

    /** Gives the cursor at the end. It passes over what is trimmed meanwhile, since the notes tell of all that has been. */
    private String scan(FeedQuery query, String cursor, Consumer<FeedRecord> action) {
        FeedPage page = new FeedPage(List.of(), cursor, true);
        while (page.more()) {
            try {
                page = pages.apply(query, page.cursor()).join();
                page.records().forEach(action);
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof FeedBreak gap) || gap.problem() != Problem.GAP) {
                    throw e;
                }
                page = new FeedPage(List.of(), gap.cursor(), true);
            }
        }
        return page.cursor();
    }

    private <T> Found<T> found(List<T> items, Function<T, Instant> time, Predicate<String> searched) {
        boolean cut = items.size() > limit;
        List<T> shown = cut ? items.subList(1, items.size()) : items;
        if (cut) {
            notes.add("There are earlier ones, which a higher limit shows.");
        }
        // A busy partition may have trimmed records that are later than those shown from a quiet one.
        Instant from = cut ? time.apply(shown.getFirst()) : Instant.MIN;
        feeds.get().stream().filter(feed -> searched.test(feed.name())).forEach(feed -> {
            if (feed.wholeSince() != null && !feed.wholeSince().isBefore(from)) {
                notes.add("Records of the feed " + feed.name() + " until "
                        + feed.wholeSince().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS) + " may have been trimmed.");
            }
            if (feed.restored() != null) {
                notes.add("The restore at " + feed.restored().truncatedTo(ChronoUnit.SECONDS)
                        + " took back all records after its backup, though their commands may have acted.");
            }
        });
        return new Found<>(shown, List.copyOf(notes));
    }
}
