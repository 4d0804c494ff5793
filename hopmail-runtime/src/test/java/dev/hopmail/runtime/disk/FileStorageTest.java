package dev.hopmail.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.RestartEvidence;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Era;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileStorageTest {
    private static final DiskTuning SMALL = new DiskTuning(32 << 10, 100 << 10, 300 << 10, 8, Duration.ofDays(1));

    @TempDir
    private Path folder;

    private DiskFaults faults = new DiskFaults();

    private FileStorage open() throws IOException {
        faults = new DiskFaults();
        return FileStorage.open(folder, owner(), faults, SMALL);
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
        }
    }

    @Test
    void eachGroupGetsBackItsOwn() throws IOException {
        try (FileStorage files = open()) {
            TestLog one = new TestLog(files, 1).nextTerm();
            TestLog two = new TestLog(files, 2).nextTerm().nextTerm();
            for (int i = 0; i < 20; i++) {
                one.append(3).sync();
                two.append(1).sync();
            }
            assertThat(one.snapshot()).isTrue();
            one.append(5).sync();
        }
        try (FileStorage files = open()) {
            assertThat(files.groups()).containsExactly(1, 2);
            TestLog one = new TestLog(files, 1).verify();
            TestLog two = new TestLog(files, 2).verify();
            assertThat(one.recovered.snapshot().index()).isEqualTo(60);
            assertThat(one.last).isEqualTo(65);
            assertThat(two.last).isEqualTo(20);
            assertThat(two.recovered.ballot()).isEqualTo(new Ballot(2, 77));
            assertThat(two.recovered.damage()).isEmpty();
        }
    }

    @Test
    void aSyncThatWaitsForCompanyIsMadeWithoutAnyAndKeepsItsPlace() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            log.thread.tickNanos = 1_000_000;
            List<String> durable = new ArrayList<>();
            log.storage.append(1, 0, new LogEntry(1, false, new byte[8]));
            log.storage.syncSoon(() -> durable.add("alone"));
            log.thread.runUntil(() -> durable.size() == 1);
            log.storage.append(2, 1, new LogEntry(1, false, new byte[8]));
            log.storage.syncSoon(() -> durable.add("waiting"));
            log.storage.sync(() -> durable.add("urgent"));
            log.thread.runUntil(() -> durable.size() == 3);

            assertThat(durable).containsExactly("alone", "waiting", "urgent");
        }
    }

    @Test
    void anEntryReplacesThoseFromItsIndexOnAndMayBeLargerThanABatch() throws IOException {
        byte[] large = new byte[9 << 20];
        new SplittableRandom(1).nextBytes(large);
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm().append(30).sync();
            log.storage.append(11, 1, new LogEntry(2, false, large));
            log.sync();
        }
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1);
            assertThat(log.last).isEqualTo(11);
            List<LogEntry> read = log.thread.await(found -> log.storage.read(11, 1, found));
            assertThat(Arrays.equals(read.getFirst().data().toBytes(), large)).isTrue();
        }
    }

    @Test
    void entriesThatReplaceOthersAreReadInPlaceOfThoseReadAhead() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            List<LogEntry> expected = new ArrayList<>();
            for (int from : new int[] {1, 41, 11}) {
                expected.subList(from - 1, expected.size()).clear();
                for (int index = from; index < from + 60; index++) {
                    long previousTerm =
                            expected.isEmpty() ? 0 : expected.getLast().term();
                    expected.add(new LogEntry(
                            log.term,
                            false,
                            (log.term + "/" + index).repeat(500).getBytes(UTF_8)));
                    log.storage.append(index, previousTerm, expected.getLast());
                    log.sync();
                }
                assertThat(readAll(log)).usingRecursiveComparison().isEqualTo(expected);
                log.nextTerm();
            }
        }
    }

    private static List<LogEntry> readAll(TestLog log) {
        List<LogEntry> all = new ArrayList<>();
        List<LogEntry> read;
        do {
            read = log.thread.await(found -> log.storage.read(all.size() + 1, 3_000, found));
        } while (all.addAll(read));
        return all;
    }

    @ParameterizedTest
    @CsvSource({"1000, 17000, 1", "1000, 140000, 0", "10000, 17000, 0"})
    void aFinishedFileIsReadAheadOnceAndOnlyForManySmallEntriesAmongOthers(int entryBytes, int othersBytes, int passes)
            throws IOException {
        Path recorded = folder.resolve("reads.jfr");
        DiskTuning roomy = new DiskTuning(256 << 10, 100 << 20, 300 << 20, 8, Duration.ofDays(1));
        try (FileStorage files = FileStorage.open(folder, owner(), faults, roomy);
                Recording recording = new Recording()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            TestLog other = new TestLog(files, 2).nextTerm();
            for (int index = 1; index <= 100; index++) {
                log.storage.append(index, index == 1 ? 0 : 1, new LogEntry(1, false, new byte[entryBytes]));
                log.sync();
                other.storage.append(index, index == 1 ? 0 : 1, new LogEntry(1, false, new byte[othersBytes]));
                other.sync();
            }
            recording.enable("jdk.FileRead").withoutThreshold().with("throttle", "off");
            recording.start();
            assertThat(readAll(log)).hasSize(100);
            recording.dump(recorded);
        }
        String first = files(".log").getFirst().toString();
        assertThat(RecordingFile.readAllEvents(recorded))
                .filteredOn(read -> first.equals(read.getString("path")) && read.getBoolean("endOfFile"))
                .hasSize(passes);
    }

    @Test
    void entriesThatDoNotFollowFromAnInstalledSnapshotAreDropped() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm().append(10).sync();
            log.thread.<Boolean>await(done -> log.storage
                    .writeSnapshot(new Snapshot(5, 2, Snapshot.NONE.roll()), true, () -> {})
                    .finish(() -> done.accept(true)));
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).last).isEqualTo(5);
        }
    }

    @Test
    void spaceLevelsOffEvenWhileAGroupIsStalled() throws IOException {
        try (FileStorage files = open()) {
            new TestLog(files, 1).nextTerm().append(3).sync();
            TestLog busy = new TestLog(files, 2).nextTerm();
            for (int i = 0; i < 600; i++) {
                busy.append(4).sync();
                if (busy.storage.wantsSnapshot()) {
                    assertThat(busy.snapshot()).isTrue();
                }
            }
        }
        assertThat(files(".log").size() + files(".spare").size()).isLessThan(30);
        try (FileStorage files = open()) {
            TestLog stalled = new TestLog(files, 1).verify();
            assertThat(stalled.last).isEqualTo(3);
            assertThat(stalled.recovered.damage()).isEmpty();
            assertThat(new TestLog(files, 2).verify().last).isEqualTo(2_400);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aShortLogIsSnapshottedOnlyOnceItIsOldAndLargerThanTheState(int patienceDays) throws IOException {
        DiskTuning tuning = new DiskTuning(1 << 20, 100 << 10, 100 << 20, 8, Duration.ofDays(patienceDays));
        try (FileStorage files = FileStorage.open(folder, owner(), faults, tuning)) {
            TestLog log = new TestLog(files, 1).nextTerm().append(10).sync();
            assertThat(log.storage.wantsSnapshot()).isEqualTo(patienceDays == 0);
            assertThat(log.snapshot()).isTrue();
            assertThat(log.append(2).sync().storage.wantsSnapshot()).isFalse();
        }
    }

    @Test
    void aPowerCutAtAnyStepOfRolloverSnapshotOrRecyclingLosesNothingSynced() throws IOException {
        long synced = 0;
        long syncedTerm = 0;
        for (int steps = 1; steps <= 90; steps++) {
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).verify();
                assertThat(log.last).isGreaterThanOrEqualTo(synced);
                assertThat(log.recovered.ballot().term()).isGreaterThanOrEqualTo(syncedTerm);
                assertThat(log.recovered.damage()).isEmpty();
                faults.trackRenames();
                faults.cutPowerAfter(steps);
                log.giveUp = faults::powerIsCut;
                for (int round = 1; !faults.powerIsCut(); round++) {
                    log.nextTerm().append(4).sync();
                    if (round % 3 == 0) {
                        log.snapshot();
                    }
                }
                synced = Math.max(synced, log.synced);
                syncedTerm = Math.max(syncedTerm, log.syncedTerm);
            }
        }
        assertThat(synced).isGreaterThan(100);
    }

    @Test
    void unsyncedWritesDoNotSurviveAPowerCut() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm().append(2).sync();
            faults.cutPower();
            log.append(5).storage.sync(() -> {});
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).last).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"No space left", "Input/output error"})
    void aFaultIsNamedHoldsBackSyncsAndClearsByItself(String cause) throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm().append(2).sync();
            faults.setFull(cause.startsWith("No space"));
            faults.failSyncs(cause.startsWith("Input") ? Integer.MAX_VALUE : 0);
            AtomicBoolean synced = new AtomicBoolean();
            log.append(3).storage.sync(() -> synced.set(true));
            log.thread.runUntil(() -> log.storage.fault().contains(cause));
            assertThat(log.snapshot()).isFalse();
            assertThat(synced).isFalse();

            faults.setFull(false);
            faults.failSyncs(0);
            log.thread.runUntil(synced::get);
            assertThat(log.storage.fault()).isEmpty();
        }
        assertThat(files(".draft")).isEmpty();
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).verify().last).isEqualTo(5);
        }
    }

    private Path writeThreeBatches() throws IOException {
        try (FileStorage files = FileStorage.open(folder, owner(), faults)) {
            TestLog log = new TestLog(files, 1).nextTerm();
            for (int i = 0; i < 3; i++) {
                log.append(1).sync();
            }
        }
        return files(".log").getFirst();
    }

    @Test
    void aTornTailIsCutAndIsNotDamage() throws IOException {
        Path segment = writeThreeBatches();
        WalPosition last = scan(segment).records().getLast().place();
        Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), (int) last.offset() + last.bytes() - 1));
        for (int expected : new int[] {2, 3}) {
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).verify();
                assertThat(log.last).isEqualTo(expected);
                assertThat(log.recovered.damage()).isEmpty();
                log.nextTerm().append(1).sync();
            }
        }
    }

    @Test
    void aFlippedBitInTheMiddleIsDamageAndTheLogGoesOnFromBeforeIt() throws IOException {
        Path segment = writeThreeBatches();
        flip(segment, offsetOf(segment, 2));
        for (int expected : new int[] {1, 2}) {
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).verify();
                assertThat(log.last).isEqualTo(expected);
                assertThat(log.recovered.damage())
                        .contains(segment.getFileName().toString());
                log.nextTerm().append(1).sync();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anUnreadableSectorIsDamageEvenInTheLastBatch(int entry) throws IOException {
        Path segment = writeThreeBatches();
        scan(segment).records().stream()
                .filter(found -> found.record().index() == entry)
                .forEach(found -> faults.makeUnreadable(segment, found.place().offset()));
        try (FileStorage files = FileStorage.open(folder, owner(), faults, SMALL)) {
            TestLog log = new TestLog(files, 1).verify();
            assertThat(log.last).isEqualTo(entry - 1);
            assertThat(log.recovered.damage()).endsWith(segment.getFileName() + " has unreadable sectors");
            log.nextTerm().append(1).sync();
        }
        try (FileStorage files = FileStorage.open(folder, owner(), faults, SMALL)) {
            assertThat(new TestLog(files, 1).verify().last).isEqualTo(entry);
        }
    }

    @Test
    void damageIsReportedUntilItsGroupHasVouchedForTheDiskAndAgainIfItSpreads() throws IOException {
        Path segment = writeThreeBatches();
        long first = offsetOf(segment, 1);
        flip(segment, offsetOf(segment, 2));
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm().append(2).sync();
            assertThat(log.recovered.damage()).isNotEmpty();
            TestLog other = new TestLog(files, 2).nextTerm().append(2).sync();
            assertThat(other.recovered.damage()).isNotEmpty();
            log.storage.vouched();
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).recovered.damage()).isEmpty();
            assertThat(new TestLog(files, 2).recovered.damage()).isNotEmpty();
        }
        flip(segment, first);
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).recovered.damage()).isNotEmpty();
        }
    }

    @Test
    void damageThatWasRepairedDoesNotCountAgainstAGroupThatComesLater() throws IOException {
        Path segment = writeThreeBatches();
        flip(segment, offsetOf(segment, 2));
        try (FileStorage files = open()) {
            new TestLog(files, 1).nextTerm().append(2).sync().storage.vouched();
        }
        for (int start = 0; start < 2; start++) {
            try (FileStorage files = open()) {
                TestLog later = new TestLog(files, 2).nextTerm().append(2).sync();
                assertThat(later.recovered.damage()).isEmpty();
            }
        }
    }

    @Test
    void anUnreadableSnapshotIsSetAside() throws IOException {
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).nextTerm().append(3).sync().snapshot())
                    .isTrue();
        }
        faults.makeUnreadable(files(".snapshot").getFirst(), 0);
        try (FileStorage files = FileStorage.open(folder, owner(), faults, SMALL)) {
            TestLog log = new TestLog(files, 1).verify();
            assertThat(log.last).isEqualTo(3);
            assertThat(log.recovered.damage()).contains("set aside");
        }
    }

    @Test
    void aDeviceThatCannotBeReadAtAllStopsTheStartAndKeepsItsFiles() throws IOException {
        try (FileStorage files = FileStorage.open(folder, owner(), faults)) {
            new TestLog(files, 1).nextTerm().append(600).sync();
        }
        Path segment = files(".log").getFirst();
        for (long at = 0; at < Files.size(segment); at += Disk.BLOCK_BYTES) {
            faults.makeUnreadable(segment, at);
        }
        assertThatThrownBy(() -> FileStorage.open(folder, owner(), faults)).hasMessageContaining("cannot read the log");
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).last).isEqualTo(600);
        }
    }

    @Test
    void aPowerCutUndoesOnlyTheRenamesThatWereNotSynced() throws IOException {
        Path name = Files.writeString(folder.resolve("name"), "first");
        Disk disk = new Disk(name, faults);
        faults.trackRenames();
        disk.rename(Files.writeString(folder.resolve("draft"), "second"), name);
        disk.sync(folder);
        disk.rename(Files.writeString(folder.resolve("draft"), "third"), name);
        faults.cutPower();
        assertThat(name).hasContent("second");
        assertThat(folder.resolve("draft")).hasContent("third");
    }

    @Test
    void damageFoundWhileRunningRestartsTheMember() throws IOException {
        Path segment = writeThreeBatches();
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1);
            flip(segment, offsetOf(segment, 2));
            log.verify();
            assertThat(log.last).isZero();
            assertThat(log.recovered.ballot().term()).isEqualTo(1);
            assertThat(log.recovered.damage()).contains("is damaged at byte");
        }
    }

    private static SegmentScan scan(Path segment) throws IOException {
        return SegmentScan.of(
                Segment.of(segment), new Disk.Contents(MemorySegment.ofArray(Files.readAllBytes(segment)), 0));
    }

    private static long offsetOf(Path segment, int entry) throws IOException {
        return scan(segment).records().stream()
                .filter(found -> found.record().index() == entry)
                .findFirst()
                .orElseThrow()
                .place()
                .offset();
    }

    private static void flip(Path file, long position) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) position] ^= 1;
        Files.write(file, bytes);
    }

    @Test
    void whateverIsDoneToTheFilesItOpensAndGivesBackOnlyWhatWasWritten() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1);
            for (int i = 0; i < 12; i++) {
                log.nextTerm().append(3).sync();
                assertThat(i != 3 || log.snapshot()).isTrue();
            }
        }
        Map<Path, byte[]> pristine = new TreeMap<>();
        for (Path file : Stream.concat(files(".log").stream(), files(".snapshot").stream())
                .toList()) {
            pristine.put(file, Files.readAllBytes(file));
        }
        int losses = 0;
        for (int seed = 0; seed < 150; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            for (String suffix : List.of(".log", ".spare", ".damaged")) {
                for (Path file : files(suffix)) {
                    Files.delete(file);
                }
            }
            for (Map.Entry<Path, byte[]> file : pristine.entrySet()) {
                Files.write(file.getKey(), random.nextInt(4) == 0 ? mangle(file.getValue(), random) : file.getValue());
            }
            try (FileStorage files = open()) {
                TestLog log = new TestLog(files, 1).verify();
                assertThat(log.last).as("seed " + seed).isLessThanOrEqualTo(36);
                losses += log.last < 36 ? 1 : 0;
            }
        }
        assertThat(losses).isBetween(1, 149);
    }

    private static byte[] mangle(byte[] original, SplittableRandom random) {
        byte[] bytes = original.clone();
        if (bytes.length == 0) {
            return bytes;
        }
        // Headers start blocks, and are where a parser is most easily misled.
        int at = random.nextInt(bytes.length);
        at = random.nextBoolean() ? at : Math.min(bytes.length - 1, (at & -Disk.BLOCK_BYTES) + random.nextInt(60));
        int length = Math.min(bytes.length - at, 1 + random.nextInt(5_000));
        switch (random.nextInt(4)) {
            case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
            case 1 -> Arrays.fill(bytes, at, at + length, (byte) random.nextInt(-1, 1));
            case 2 -> System.arraycopy(original, random.nextInt(bytes.length - length + 1), bytes, at, length);
            default -> bytes = Arrays.copyOf(bytes, at);
        }
        return bytes;
    }

    @Test
    void aDeletedGroupStaysGoneAndCanReturn() throws IOException {
        try (FileStorage files = open()) {
            for (int group : List.of(1, 2)) {
                TestLog log = new TestLog(files, group).nextTerm().append(5).sync();
                assertThat(log.snapshot()).isTrue();
                log.append(5).sync();
                files.delete(group);
            }
            new TestLog(files, 2).nextTerm().append(1).sync();
        }
        try (FileStorage files = open()) {
            assertThat(files.groups()).containsExactly(2);
            assertThat(new TestLog(files, 2).verify().last).isEqualTo(1);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void evidenceOutlivesTheProcessButNotARebootOrItsGroupAndIsNotCopiedWithTheFolder(@TempDir Path elsewhere)
            throws IOException {
        RestartEvidence evidence = new RestartEvidence(5, new Ballot(1, 77), 2, 1);
        try (FileStorage files = open()) {
            for (int group : List.of(1, 2)) {
                Storage storage = new TestLog(files, group).nextTerm().append(2).sync().storage;
                for (RestartEvidence later : List.of(
                        new RestartEvidence(4, new Ballot(1, 77), 0, 1),
                        new RestartEvidence(5, new Ballot(1, 77), 0, 1),
                        new RestartEvidence(5, new Ballot(1, 0), 0, 1),
                        new RestartEvidence(5, new Ballot(1, 77), 0, 1),
                        new RestartEvidence(5, new Ballot(1, 77), 0, 0),
                        new RestartEvidence(5, new Ballot(1, 77), 1, 1),
                        evidence)) {
                    storage.leaveEvidence(later);
                    assertThat(storage.evidence()).isEqualTo(later);
                }
            }
            files.delete(2);
        }
        for (Path file : files("")) {
            Files.copy(file, elsewhere.resolve(folder.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
        }
        try (FileStorage files = open()) {
            assertThat(files.group(1).evidence()).isEqualTo(evidence);
            assertThat(files.group(2).evidence()).isNull();
        }
        try (FileStorage copy = FileStorage.open(elsewhere, owner(), faults, SMALL)) {
            assertThat(copy.group(1).evidence()).isNull();
        }
        try (FileStorage files = open()) {
            assertThat(files.group(1).evidence())
                    .as("after a boot on another folder")
                    .isNull();
            files.group(1).leaveEvidence(evidence);
        }
        faults.reboot();
        try (FileStorage files = FileStorage.open(folder, owner(), faults, SMALL)) {
            assertThat(files.group(1).evidence()).isNull();
        }
    }

    @Test
    void aServerRemembersWhereEachLogEndedThatItDeleted() throws IOException {
        for (int stay = 1; stay <= 2; stay++) {
            try (FileStorage files = open()) {
                new TestLog(files, 1).nextTerm().append(3 * stay).sync();
                files.delete(1);
            }
        }
        try (FileStorage files = open()) {
            assertThat(files.group(1).leftAt()).isEqualTo(new LogPosition(6, 1));
            assertThat(files.group(2).leftAt()).isEqualTo(LogPosition.START);
        }
    }

    @Test
    void aCopyIsMarkedUntilItsGroupVouchesForItAndTheFolderItselfNeverIs(@TempDir Path saved) throws IOException {
        try (FileStorage files = open()) {
            List.of(1, 2)
                    .forEach(group ->
                            new TestLog(files, group).nextTerm().append(3).sync());
        }
        copy(folder.resolve("wal"), saved);
        faults.reboot();
        try (FileStorage files = FileStorage.open(folder, owner(), faults, SMALL)) {
            assertThat(files.group(1).copied()).isFalse();
        }
        copy(saved, folder.resolve("wal"));
        try (FileStorage files = open()) {
            assertThat(files.group(1).copied()).isTrue();
            files.group(1).vouched();
        }
        try (FileStorage files = open()) {
            assertThat(Stream.of(1, 2, 3).map(group -> files.group(group).copied()))
                    .containsExactly(false, true, false);
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> all = Files.walk(from)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                Path target = to.resolve(from.relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    @Test
    void aQuietLogThatMustBeKeptMovesOutOfABusyOnesWay() throws IOException {
        try (FileStorage files = open()) {
            TestLog quiet = new TestLog(files, 1).nextTerm().append(2).sync();
            quiet.snapshot();
            TestLog busy = new TestLog(files, 2).nextTerm();
            for (int round = 0; round < 40; round++) {
                quiet.nextTerm().append(1).sync();
                busy.append(60).sync().snapshot();
                quiet.storage.canKeepLog();
                quiet.thread.runUntil(() ->
                        !files.tooOld(((MemberStorage) quiet.storage).index.oldestNeeded(), SMALL.sharedLogBytes()));
            }
        }
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).verify().last).isEqualTo(42);
        }
    }

    @Test
    void aFastLogGivesEachBackupOneFreshSnapshot() throws IOException {
        try (FileStorage files = open()) {
            TestLog copied = new TestLog(files, 1).nextTerm().append(2).sync();
            TestLog busy = new TestLog(files, 2).nextTerm();
            assertThat(busy.storage.offerSnapshot()).as("a short log").isTrue();
            for (int backup = 0; backup < 2; backup++) {
                outgrow(files, copied, busy);
                assertThat(copied.storage.wantsSnapshot()).isFalse();
                assertThat(copied.storage.offerSnapshot()).isFalse();
                assertThat(copied.storage.canKeepLog()).isFalse();
                assertThat(copied.storage.wantsSnapshot()).isTrue();
                long covered = copied.last;
                copied.snapshot();

                outgrow(files, copied.append(1).sync(), busy);
                assertThat(copied.storage.offerSnapshot()).as("asked again").isTrue();
                assertThat(copied.storage.canKeepLog()).isTrue();
                boolean[] read = {false};
                copied.storage.readSnapshot(covered, 0, 1024, _ -> read[0] = true);
                // Keeping the log moves its entries, which must not make it young again in the next round.
                copied.thread.runUntil(() -> read[0] && !outgrown(files, copied));
            }
        }
    }

    /** Until the first has used a third of the shared log that it may keep. */
    private static void outgrow(FileStorage files, TestLog kept, TestLog busy) {
        while (!outgrown(files, kept)) {
            busy.append(1).sync();
        }
    }

    private static boolean outgrown(FileStorage files, TestLog kept) {
        return files.tooOld(((MemberStorage) kept.storage).index.oldestNeeded(), SMALL.sharedLogBytes() / 3);
    }

    @Test
    void aDiskThatIsShortOfRoomKeepsNoMoreLogThanItMust() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            while (!files.tooOld(1, 0)) {
                log.append(1).sync();
            }
            faults.reportFree(0);
            log.thread.runUntil(() -> {
                log.storage.noteFootprint(Long.MAX_VALUE);
                return files.shortOfRoom();
            });
            assertThat(log.storage.wantsSnapshot()).isTrue();
            log.snapshot();
        }
        assertThat(files(".spare")).isEmpty();
        assertThat(files(".log"))
                .hasSizeLessThanOrEqualTo(2)
                .noneMatch(file -> file.toString().contains("000000000001-"));
    }

    @Test
    void aShortLogThatIsSlowToReplayGetsOneSnapshot() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            assertThat(log.append(1).sync().storage.wantsSnapshot()).isFalse();
            log.storage.addReplayCost(1L << 30);
            assertThat(log.storage.wantsSnapshot()).isTrue();
            log.snapshot();
            assertThat(log.append(1).sync().storage.wantsSnapshot()).isFalse();
        }
    }

    @Test
    void aStateThatHasShrunkGivesItsRoomBack() throws IOException {
        try (FileStorage files = open()) {
            TestLog log = new TestLog(files, 1).nextTerm();
            log.storage.noteFootprint(1 << 20);
            for (int i = 0; i < 2; i++) {
                Snapshot large = new Snapshot(log.append(1).sync().last, 1, Snapshot.NONE.roll());
                Storage.SnapshotWriter writer = log.storage.writeSnapshot(large, false, () -> {});
                log.thread.<Boolean>await(
                        done -> writer.write(List.of(new byte[1 << 20]), () -> writer.finish(() -> done.accept(true))));
            }
            assertThat(log.append(1).sync().storage.wantsSnapshot()).isFalse();

            log.storage.noteFootprint(100);
            assertThat(log.storage.wantsSnapshot()).isTrue();
            log.snapshot();
            Path snapshots = folder.resolve("snapshots");
            assertThat(Files.size(snapshots.resolve("1.snapshot"))).isLessThan(100 << 10);
            log.thread.runUntil(() -> {
                log.storage.noteFootprint(100);
                return Files.notExists(snapshots.resolve("spare"));
            });
        }
    }

    @Test
    void anotherOwnersFolderIsRefusedAndKept() throws IOException {
        try (FileStorage files = open()) {
            files.adopt(Era.NONE);
            new TestLog(files, 1).nextTerm().append(3).sync();
        }
        assertThatThrownBy(() -> FileStorage.open(folder, "another", faults))
                .hasMessageContaining("belongs to " + owner() + ", not to another");
        try (FileStorage files = open()) {
            assertThat(new TestLog(files, 1).last).isEqualTo(3);
        }
    }

    @Test
    void aFolderThatCannotBeUsedIsRefusedWithTheCause() throws IOException {
        try (FileStorage _ = open()) {
            assertThatThrownBy(this::open).hasMessageContaining("is in use by another server");
        }
        Files.writeString(folder.resolve("format"), "hopmail-data 2\n");
        assertThatThrownBy(this::open).hasMessageContainingAll("hopmail-data 2", "run the release that wrote it");
        assertThatThrownBy(() -> FileStorage.open(folder.resolve("format"), owner(), faults))
                .hasMessageContaining("must be a writable folder");
    }

    private String owner() {
        return "the server of " + folder;
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void evidenceKeepsTheBootsThatItTookOver() throws IOException {
        RestartEvidence evidence = new RestartEvidence(5, new Ballot(1, 77), 2, 1, List.of(1L, 3L));
        try (FileStorage files = open()) {
            Storage storage = new TestLog(files, 1).storage;
            for (RestartEvidence left : List.of(evidence, evidence.after(List.of()))) {
                storage.leaveEvidence(left);
                assertThat(storage.evidence()).isEqualTo(left);
            }
        }
    }
}
