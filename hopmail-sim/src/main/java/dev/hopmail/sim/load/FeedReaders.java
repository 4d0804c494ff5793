package dev.hopmail.sim.load;

import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.sim.check.HistoryOnce;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On some seeds workers emit, and each feed has a reader that stores its cursor with its rows. Readers crash, lose pages,
 * fall behind a feed that keeps little, and live through restores.
 */
public final class FeedReaders {
    private static final double SHARE_OF_SEEDS = 0.4;

    private final Stage stage;
    private final World world;
    private final SimCluster cluster;
    private final Dice dice;
    private final List<Reader> readers = new ArrayList<>();

    /** Its dice are its own, so that it changes no seed that goes without it. */
    public FeedReaders(Stage stage, SimCluster cluster, long seed) {
        this.stage = stage;
        this.world = stage.world;
        this.cluster = cluster;
        this.dice = new Dice(Long.reverse(seed) + 30);
    }

    public void start() {
        if (dice.chance(SHARE_OF_SEEDS)) {
            stage.emit = dice.oneOf(2, 10, 30) / 100.0;
            Stream.of(Feed.EMITS, Feed.COMMANDS, Feed.AGENTS).map(Reader::new).forEach(readers::add);
            runOn(cluster.addClientMachine());
        }
    }

    private void runOn(SimMachine machine) {
        if (!machine.up()) {
            ClientNode client = cluster.connect(machine, Duration.ofMillis(dice.anyScale(200, 5_000)));
            SimProcess process = Objects.requireNonNull(machine.process());
            readers.forEach(reader -> reader.follow(client, process));
        }
        if (stage.busy()) {
            world.after(200 * World.MILLI, () -> runOn(machine));
        }
    }

    /** Once the cluster is at rest, reads what is left and checks all. */
    public void audit() {
        if (readers.isEmpty()) {
            return;
        }
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(10));
        readers.forEach(reader -> reader.catchUp(client));
        HistoryOnce checker = stage.ledger.historyOnce();
        checker.readEmits(readers.get(0).rows, readers.get(0).missed());
        checker.readCommands(readers.get(1).rows);
        checker.readAgents(readers.get(2).rows, stage.ledger::isRetiring);
    }

    private final class Reader {
        final Feed feed;
        final List<FeedRecord> rows = new ArrayList<>();
        final Map<Integer, TreeSet<Long>> missedOffsets = new TreeMap<>();
        String cursor = FeedPage.START;
        boolean cursorPredatesRestores;
        boolean toldOfRestore;

        Reader(Feed feed) {
            this.feed = feed;
        }

        void follow(ClientNode client, SimProcess process) {
            if (!process.alive() || !stage.busy()) {
                return;
            }
            FeedQuery query = FeedQuery.of(feed.word())
                    .limit(dice.oneOf(1, 7, 1_000))
                    .waiting(Duration.ofMillis(dice.oneOf(0, 0, 300)));
            var _ = client.feed(query, cursor).whenComplete((page, thrown) -> {
                if (stage.busy() && !dice.chance(0.1)) {
                    store(client, page, thrown);
                }
                world.after(dice.anyScale(20 * World.MILLI, 2 * World.SECOND), () -> follow(client, process));
            });
        }

        void catchUp(ClientNode client) {
            while (world.await(
                    client.feed(FeedQuery.of(feed.word()), cursor)
                            .handle((page, thrown) -> store(client, page, thrown)),
                    20 * World.SECOND)) {}
            require(toldOfRestore || stage.era == 0 || !cursorPredatesRestores, "was not told of a restore");
        }

        /** Says whether there is more to read. */
        private boolean store(ClientNode client, @Nullable FeedPage page, @Nullable Throwable thrown) {
            Throwable error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (page != null) {
                if (cursor.equals(FeedPage.START)) {
                    began(client);
                }
                rows.addAll(page.records());
                cursor = page.cursor();
                return page.more();
            } else if (error instanceof FeedBreak broken) {
                note(broken);
                return true;
            }
            require(
                    stage.busy() && error instanceof HopmailException late && late.problem() == Problem.TIMEOUT,
                    "failed with " + error);
            return false;
        }

        private void began(ClientNode client) {
            cursorPredatesRestores = stage.era == 0;
            if (feed == Feed.EMITS && dice.chance(0.5)) {
                var _ = client.keepFeed(feed.word(), dice.anyScale(1 << 10, 16 << 10));
            }
        }

        private void note(FeedBreak broken) {
            world.reach("a reader was told " + broken.problem());
            boolean wentBack = broken.problem() == Problem.WENT_BACK;
            require(!wentBack || stage.era != 0, "was told that the cluster went back, with no restore");
            toldOfRestore |= wentBack;
            for (FeedBreak.Range range : broken.ranges()) {
                TreeSet<Long> missed = missedOffsets.computeIfAbsent(range.partition(), _ -> new TreeSet<>());
                if (wentBack) {
                    rows.removeIf(range::covers);
                    missed.subSet(range.from(), range.until()).clear();
                } else {
                    LongStream.range(range.from(), range.until()).forEach(missed::add);
                }
            }
            cursor = broken.cursor();
        }

        long missed() {
            return missedOffsets.values().stream().mapToLong(Set::size).sum();
        }

        private void require(boolean holds, String otherwise) {
            if (!holds) {
                world.fail(new Violation("HistoryOnce", "the reader of " + feed.word() + " " + otherwise));
            }
        }
    }
}
