package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BridgeTest {
    private static final Receipt FULL = new Receipt(Receipt.Status.REFUSED, 0, Problem.OVERLOADED, "full");

    private final List<String> sent = new ArrayList<>();
    private final List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    private final List<Long> positions = new ArrayList<>();
    private final List<String> addressees = new ArrayList<>();
    private final List<String> settled = new ArrayList<>();
    private final List<String> released = new ArrayList<>();
    long era = 1;
    String name = "live";
    String template = "{topic}";
    boolean prefixDeclared;

    @Nullable
    String takeOver;

    final Map<String, String> notes = new ConcurrentHashMap<>();
    Bridge.Roster roster = (key, expected, next) -> CompletableFuture.completedFuture(notes.compute(
            key,
            (_, present) -> expected.equals(Objects.toString(present, "")) ? next : Objects.toString(present, "")));

    private final List<String> declared = new ArrayList<>();
    private Source.Patience patience = (_, _) -> true;
    private @Nullable Object keeper;

    private String agent = "f-12";

    /** Its client is its own source, whose receipts the test gives. */
    Bridge bridge(Path deadLetters) throws IOException {
        Client client = (Client) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Client.class, Source.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "source" -> self;
                    case "neverRestarts", "boot", "epoch", "counting" -> {
                        declared.add(method.getName() + (arguments == null ? "" : " " + arguments[0]));
                        yield self;
                    }
                    case "retrying" -> {
                        patience = (Source.Patience) arguments[0];
                        yield self;
                    }
                    case "era" -> CompletableFuture.completedFuture(era);
                    case "locate" ->
                        CompletableFuture.failedFuture(new HopmailException(Problem.UNKNOWN_AGENT, "none"));
                    case "sources" -> CompletableFuture.completedFuture(List.of());
                    case "send" -> {
                        sent.add(new String(
                                ((SourceRecord) arguments[0]).payload().bytes(), StandardCharsets.UTF_8));
                        positions.add(((SourceRecord) arguments[0]).position());
                        addressees.add(((SourceRecord) arguments[0]).agent());
                        receipts.add(new CompletableFuture<>());
                        yield receipts.getLast();
                    }
                    default -> new CompletableFuture<>();
                });
        return new Bridge(
                client,
                new Bridge.Internals(
                        (_, _, stuck) -> IntStream.range(0, receipts.size())
                                .filter(i -> addressees.get(i).equals(stuck))
                                .forEach(i -> receipts.get(i).complete(FULL)),
                        (key, expected, next) -> roster.swap(key, expected, next),
                        name),
                new Bridge.Settings("scada", prefixDeclared, template, null, null, false, deadLetters, takeOver));
    }

    private void deliver(Bridge bridge, String text, long position) {
        deliver(bridge, text, new Place("topic", "plain", position, null));
    }

    private void deliver(Bridge bridge, String text, Place place) {
        bridge.deliver(
                new Inbound(() -> "test", text.getBytes(StandardCharsets.UTF_8), _ -> agent),
                () -> place,
                keeper == null ? null : new Hold(keeper, () -> released.add(text)),
                () -> settled.add(text));
    }

    @Test
    void aRecordThatMeetsARestoreIsNeitherSettledNorADeadLetter(@TempDir Path home) throws Exception {
        Path deadLetters = Files.createFile(home.resolve("dead"));
        for (long position : List.of(7L, Place.UNNUMBERED)) {
            try (Bridge bridge = bridge(deadLetters)) {
                deliver(bridge, "open", position);
                receipts.getLast().complete(new Receipt(Receipt.Status.UNKNOWN, 0, Problem.WENT_BACK, "restored"));

                assertThatThrownBy(() -> bridge.settle(Duration.ZERO))
                        .isInstanceOfSatisfying(
                                HopmailException.class,
                                thrown -> assertThat(thrown.problem()).isEqualTo(Problem.WENT_BACK));
                bridge.settle(Duration.ZERO);
            }
        }
        assertThat(settled).isEmpty();
        assertThat(deadLetters).isEmptyFile();
    }

    @Test
    void lateReceiptsOfAnEarlierEraSettleNothingAndEndNothing(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "taken back", 7);
            deliver(bridge, "refused", 8);
            era = 2;
            bridge.enterEra();
            deliver(bridge, "read again", 7);

            receipts.get(1).complete(new Receipt(Receipt.Status.UNKNOWN, 0, Problem.WENT_BACK, "restored"));
            receipts.forEach(receipt -> receipt.complete(new Receipt(Receipt.Status.SAVED, 0, null, "")));
            bridge.settle(Duration.ZERO);
            assertThat(settled).containsExactly("read again");
        }
    }

    @Test
    void unnumberedRecordsAreRepeatedInOrderUpToTheNewest(@TempDir Path home) throws Exception {
        List<String> states = List.of("open", "closed");
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            states.forEach(state -> deliver(bridge, state, Place.UNNUMBERED));
            // So a long batch is answered whose first answer was lost.
            receipts.get(0).complete(new Receipt(Receipt.Status.DUPLICATE, 0, null, "not compared"));
            receipts.get(1).complete(new Receipt(Receipt.Status.DUPLICATE, 0, null, ""));
            bridge.settle(Duration.ZERO);
            assertThat(sent).containsExactly("open", "closed", "open", "closed");
            assertThat(settled).isEmpty();
            receipts.forEach(receipt -> receipt.complete(new Receipt(Receipt.Status.SAVED, 0, null, "")));
            bridge.settle(Duration.ZERO);
            assertThat(settled).isEqualTo(states);
        }
    }

    @Test
    void aBridgeThatMayNotReadPositionsSoonPassesThoseOfAClockThatWasAhead(@TempDir Path home) throws Exception {
        long last = Instant.now().plus(Duration.ofDays(2)).toEpochMilli() * 1_000;
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "open", Place.UNNUMBERED);
            while (positions.getLast() <= last && positions.size() < 100) {
                receipts.getLast().complete(new Receipt(Receipt.Status.UNKNOWN, 0, Problem.TOO_OLD, "passed"));
                bridge.settle(Duration.ZERO);
            }

            assertThat(positions.getLast()).isGreaterThan(last);
        }
    }

    private void answerAll(Bridge bridge, Receipt.Status status, @Nullable Problem problem, String detail)
            throws Exception {
        List.copyOf(receipts).forEach(receipt -> receipt.complete(new Receipt(status, 0, problem, detail)));
        bridge.settle(Duration.ZERO);
    }

    @Test
    void aPublishersNewNameWaitsForItsOldOne(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            for (String boot : List.of("a", "a", "b", "a", "b", "c")) {
                deliver(bridge, boot, new Place("topic", boot, 0, null));
            }
            assertThat(sent).containsExactly("a", "a");
            answerAll(bridge, Receipt.Status.SAVED, null, "");
            assertThat(sent).containsExactly("a", "a", "b", "a", "b");
        }
    }

    @Test
    void aSourceKeepsItsOrderAcrossTopics(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "other", new Place("trips", "relay-1", 1, null));
            deliver(bridge, "trip", new Place("trips", "relay-2", 1, null));
            deliver(bridge, "reading", new Place("readings", "relay-2", 2, null));
            deliver(bridge, "free", new Place("faults", "relay-3", 1, null));
            assertThat(sent).containsExactly("other", "free");
            answerAll(bridge, Receipt.Status.SAVED, null, "");
            assertThat(sent).containsExactly("other", "free", "trip", "reading");
        }
    }

    @Test
    void aRecordKeepsItsDeclarationsOnDisk(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            setAside(bridge);
            deliver(bridge, "d", new Place("topic", "relay", "7f", null, 1L, 4, null));
            deliver(bridge, "e", new Place("topic", "log", null, 3L, null, 4, null));
            bridge.settle(Duration.ZERO);
        }
        declared.clear();
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.openSidings("test", true);
            saveAll(bridge);
        }
        assertThat(declared).endsWith("neverRestarts", "boot 7f", "counting 1", "epoch 3");
    }

    @Test
    void aDuplicateIsNoDeadLetterAndADoubtfulRecordIsOne(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "repeat", 1);
            answerAll(bridge, Receipt.Status.DUPLICATE, null, "");
            deliver(bridge, "doubtful", new Place("topic", "plain", "7f", null, null, 2, null));
            answerAll(bridge, Receipt.Status.UNKNOWN, Problem.TOO_OLD, "not compared");
        }
        assertThat(home.resolve("dead")).content().hasLineCount(1).contains("too-old", "maybe", "\"boot\":\"7f\"");
    }

    @Test
    void aJumpOfACounterIsAGapThatNamesItsPositions(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "open", 10);
            receipts.getLast().complete(new Receipt(Receipt.Status.SAVED, 10, null, "", 3));
            bridge.settle(Duration.ZERO);
        }
        assertThat(home.resolve("dead")).content().hasLineCount(1).contains("gap", "f-12 has missed positions 7 to 9");
    }

    @Test
    void whatOnlyTheDiskHasIsAcknowledgedOnlyByItsWitness(@TempDir Path home) throws Exception {
        List<Runnable> witnessed = new ArrayList<>();
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.witnessWith(witnessed::add);
            deliver(bridge, "delivered", 0);
            saveAll(bridge);
            deliver(bridge, "dead", 0);
            answerAll(bridge, Receipt.Status.REFUSED, Problem.RETIRED, "");
            assertThat(settled).containsExactly("delivered");
            settled.clear();
            setAside(bridge);
            assertThat(settled).isEmpty();
            witnessed.forEach(Runnable::run);
            assertThat(settled).containsExactly("dead", "a", "b", "c");
        }
    }

    @Test
    void otherUsersCannotReadWhatABridgeKeeps(@TempDir Path home) throws Exception {
        for (String left : List.of("rw-------", "rw-r-----")) {
            try (Bridge bridge = bridge(home.resolve("dead"))) {
                bridge.openSidings("test", true);
            }
            assertThat(Files.getPosixFilePermissions(home.resolve("dead")))
                    .isEqualTo(PosixFilePermissions.fromString(left));
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(home.resolve("dead.state"))))
                    .endsWith("---");
            Files.setPosixFilePermissions(home.resolve("dead"), PosixFilePermissions.fromString("rw-r--r--"));
            Files.setPosixFilePermissions(home.resolve("dead.state"), PosixFilePermissions.fromString("rwxr-xr-x"));
        }
    }

    @Test
    void aSkipHoldsOnlyWithinItsBootOrEpoch(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            Inbound any = new Inbound(() -> "test", new byte[0], _ -> null);
            for (DeadLetters.Mail mail : List.of(
                    new DeadLetters.Mail("scada/relay", "1", null, agent, 5, null),
                    new DeadLetters.Mail("scada/log", null, 1L, agent, 5, null),
                    new DeadLetters.Mail("scada/old-log", null, null, agent, 5, null))) {
                bridge.deadLetters.add(DeadLetters.UNKNOWN_AGENT, true, any, mail, "");
            }
            for (long n = 1; n <= 2; n++) {
                deliver(bridge, "boot " + n, new Place("a", "relay", Long.toString(n), null, null, 5, null));
                deliver(bridge, "epoch " + n, new Place("b", "log", null, n, null, 5, null));
            }
            deliver(bridge, "skipped by 0.6.0", new Place("c", "old-log", null, 1L, null, 5, null));
        }
        assertThat(sent).containsExactly("boot 2", "epoch 2");
    }

    @Test
    void anUnnumberedRecordIsNotTakenForAnotherBridgesEqualOne(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            deliver(bridge, "trip", Place.UNNUMBERED);
            answerAll(bridge, Receipt.Status.DUPLICATE, null, "");
            assertThat(sent).containsExactly("trip", "trip");
            assertThat(settled).isEmpty();
        }
    }

    @Test
    void theWaitsOfManyStuckAgentsDoNotAddUp(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.openSidings("test", true);
            bridge.jammed(true);
            for (int i = 0; i < 20; i++) {
                agent = "g-" + i;
                deliver(bridge, "open", 1);
                refuse(bridge, i < 10 ? Underway.MOST_REFUSALS : Underway.FEWEST_REFUSALS);
                bridge.settle(Duration.ZERO);
            }
            assertThat(settled).hasSize(20);
        }
    }

    @Test
    void recordsForAStalledDepotGoToDiskToo(@TempDir Path home) throws Exception {
        Receipt timeout = new Receipt(Receipt.Status.UNKNOWN, 0, Problem.TIMEOUT, "no answer");
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.openSidings("test", true);
            bridge.jammed(true);
            deliver(bridge, "open", 1);
            for (int i = 0; i < Underway.MOST_REFUSALS; i++) {
                assertThat(patience.keepsTrying(new SourceRecord(agent, 0, null, Payload.of(""), null), timeout))
                        .isTrue();
                bridge.settle(Duration.ZERO);
            }
            assertThat(settled).containsExactly("open");
        }
    }

    @Test
    void aTornLineSpoilsNoLaterDeadLetter(@TempDir Path home) throws Exception {
        Path file = Files.writeString(home.resolve("dead"), "{\"ti");
        for (int run = 0; run < 2; run++) {
            try (Bridge bridge = bridge(file)) {
                bridge.deadLetters.gap("test", "lost");
            }
        }
        assertThat(Files.readAllLines(file)).hasSize(3).startsWith("{\"ti");
    }

    @Test
    void aFileOfDeadLettersThatIsMovedAwayIsMadeAnew(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.deadLetters.gap("test", "first");
            Files.move(home.resolve("dead"), home.resolve("rotated"));
            deliver(bridge, "open", 1);
            answerAll(bridge, Receipt.Status.REFUSED, Problem.RETIRED, "second");
        }
        assertThat(home.resolve("rotated")).content().hasLineCount(1).contains("first");
        assertThat(home.resolve("dead")).content().hasLineCount(1).contains("second");
    }

    private void refuseOften(Bridge bridge) throws Exception {
        refuse(bridge, Underway.MOST_REFUSALS + 3);
    }

    private void refuse(Bridge bridge, int times) throws Exception {
        for (int i = 0; i < times; i++) {
            assertThat(patience.keepsTrying(new SourceRecord(agent, 0, null, Payload.of(""), null), FULL))
                    .isTrue();
            bridge.settle(Duration.ZERO);
        }
    }

    private void setAside(Bridge bridge) throws Exception {
        bridge.openSidings("test", keeper == null);
        deliver(bridge, "a", 1);
        deliver(bridge, "b", new Place("topic", "next boot", 0, Instant.ofEpochSecond(5)));
        refuseOften(bridge);
        assertThat(settled).as("while they keep no others out").isEmpty();
        bridge.jammed(true);
        refuseOften(bridge);
        deliver(bridge, "c", Place.UNNUMBERED);
        bridge.settle(Duration.ZERO);
    }

    private void saveAll(Bridge bridge) throws Exception {
        for (int i = 0; i < 6; i++) {
            answerAll(bridge, Receipt.Status.SAVED, null, "");
        }
    }

    @Test
    void recordsThatKeepOthersOutWaitOnDiskThroughARestartAndARestore(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            setAside(bridge);
            assertThat(settled).containsExactly("a", "b", "c");
        }
        for (List<String> expected : List.of(List.of("a", "b", "c", "d"), List.of("d"))) {
            try (Bridge bridge = bridge(home.resolve("dead"))) {
                bridge.openSidings("test", true);
                bridge.settle(Duration.ZERO);
                era++;
                bridge.enterEra();
                sent.clear();
                deliver(bridge, "d", 4);
                saveAll(bridge);
                assertThat(sent).isEqualTo(expected);
            }
        }
        assertThat(home.resolve("dead")).isEmptyFile();
    }

    @Test
    void aBridgeThatStartsBeforeTheLastHasEndedTakesOverItsRecords(@TempDir Path home) throws Exception {
        try (Bridge next = bridge(home.resolve("dead"))) {
            FutureTask<Boolean> opening = new FutureTask<>(() -> {
                next.openSidings("test", true);
                return true;
            });
            try (Bridge last = bridge(home.resolve("dead"))) {
                setAside(last);
                Thread starter = Thread.ofPlatform().start(opening);
                while (!opening.isDone() && starter.getState() != Thread.State.TIMED_WAITING) {
                    Thread.sleep(1);
                }
            }
            opening.get();
            sent.clear();
            deliver(next, "d", 4);
            saveAll(next);
            assertThat(sent).containsExactly("a", "b", "c", "d");
        }
    }

    @Test
    void stuckAgentsTakeTurnsInMemory(@TempDir Path home) throws Exception {
        List<String> stuck = IntStream.range(0, 24).mapToObj(i -> "g-" + i).toList();
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.openSidings("test", true);
            bridge.jammed(true);
            for (String name : stuck) {
                agent = name;
                deliver(bridge, "x".repeat(900_000), 1);
                refuseOften(bridge);
            }
            bridge.jammed(false);
            assertThat(settled.size()).isEqualTo(stuck.size());
            assertThat(receipts).filteredOn(receipt -> !receipt.isDone()).hasSize(19);

            agent = "g-0";
            refuseOften(bridge);
            assertThat(addressees.getLast()).isEqualTo("g-19");
            saveAll(bridge);
            assertThat(addressees).endsWith("g-19", "g-20", "g-21", "g-22", "g-23", "g-0");
        }
        assertThat(home.resolve("dead.state/waiting-test-0")).isDirectoryNotContaining("glob:**.jsonl");
    }

    @Test
    void aLaterTurnLeavesOutWhatIsSettled(@TempDir Path home) throws Exception {
        List<Runnable> ends = new ArrayList<>();
        try (Sidings sidings =
                Sidings.open(home.resolve("waiting"), true, new Warnings(), (_, _) -> {}, (line, onSettled) -> {
                    sent.add(line.origin());
                    ends.add(onSettled);
                })) {
            Place place = new Place("topic", "plain", Place.UNNUMBERED, null);
            for (String origin : List.of("a", "b", "c")) {
                sidings.add(new Siding.Line(agent, "", place, origin, null, new byte[0]), null, () -> {});
            }
            for (int i = 0; i < 2; i++) {
                sidings.sendNext();
                ends.get(i).run();
            }
            sidings.endTurn(agent);
            sidings.sendNext();
            ends.getLast().run();
            sidings.sendNext();
            assertThat(sent).containsExactly("a", "b", "c", "c");
            assertThat(sidings.has(agent)).isFalse();
        }
    }

    @Test
    void anOffsetPassesNoRecordThatWaitsOnDisk(@TempDir Path home) throws Exception {
        keeper = "a partition";
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            setAside(bridge);
            assertThat(settled).as("those that take no memory").containsExactly("a", "b", "c");
            assertThat(released).containsExactly("c");
            saveAll(bridge);
            assertThat(sent).containsExactly("a", "a", "b", "c");
            assertThat(released).containsExactly("c", "a", "b");
        }
    }

    /** As another bridge with the same file does. */
    static void skip(Path deadLetters, long position) {
        try (DeadLetters other = new DeadLetters(deadLetters, new Warnings())) {
            other.add(
                    DeadLetters.UNKNOWN_AGENT,
                    true,
                    new Inbound(() -> "test", new byte[0], _ -> null),
                    new DeadLetters.Mail("scada/plain", null, null, "f-12", position, null),
                    "there is no f-12");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aStandbySkipsWhatWasSkippedWhileItWaited(@TempDir Path home) throws Exception {
        try (Bridge standby = bridge(home.resolve("dead"))) {
            skip(home.resolve("dead"), 1);
            standby.openSidings("test", true);
            deliver(standby, "skipped", 1);
            deliver(standby, "new", 2);
        }
        assertThat(sent).containsExactly("new");
    }

    @Test
    void aSkippedRecordThatIsStillOnDiskStaysSkipped(@TempDir Path home) throws Exception {
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            setAside(bridge);
        }
        skip(home.resolve("dead"), 1);
        sent.clear();
        try (Bridge bridge = bridge(home.resolve("dead"))) {
            bridge.openSidings("test", true);
            saveAll(bridge);
        }
        assertThat(sent).containsExactly("b", "c");
        assertThat(home.resolve("dead.state/waiting-test-0")).isDirectoryNotContaining("glob:**.jsonl");
    }
}
