package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.bridges.Place.Past;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SidingsTest {
    private final List<Place> sent = new ArrayList<>();
    private final List<String> gaps = new ArrayList<>();
    private final List<Long> settled = new ArrayList<>();
    private final Path home;
    private boolean finalised = true;
    private Sidings sidings;

    SidingsTest(@TempDir Path home) throws Exception {
        this.home = home;
        sidings = open();
    }

    private Sidings open() throws Exception {
        return Sidings.open(
                home.resolve("waiting"),
                true,
                () -> finalised,
                new Warnings(),
                (_, detail) -> gaps.add(detail),
                (line, onSettled) -> {
                    sent.add(line.place());
                    onSettled.run();
                });
    }

    @AfterEach
    void close() throws IOException {
        sidings.close();
    }

    private static Siding.Line line(Past past, long position, String text) {
        Place place = new Place("topic", "plain", position, null, past);
        return new Siding.Line("f-12", "", place, "test", null, text.getBytes(StandardCharsets.UTF_8));
    }

    private void add(Past past, long... positions) {
        for (long position : positions) {
            sidings.add(line(past, position, "trip"), null, () -> settled.add(position));
            sidings.sync();
        }
    }

    private List<Long> deliverAll() {
        while (sidings.has("f-12")) {
            sidings.sendNext();
        }
        return sent.stream().map(Place::position).toList();
    }

    private void restartWithLastFile(UnaryOperator<String> change) throws Exception {
        close();
        Path last = files().getLast();
        Files.writeString(last, change.apply(Files.readString(last)));
        sidings = open();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(home.resolve("waiting-0"))) {
            return files.filter(file -> file.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList();
        }
    }

    private Path note() throws IOException {
        try (Stream<Path> files = Files.list(home)) {
            return files.filter(Files::isRegularFile).findAny().orElseThrow();
        }
    }

    private void restartWithNoteOfAnotherFile() throws Exception {
        Files.writeString(note(), Files.readString(note()).replaceFirst("\n.*", "\n" + FileTime.fromMillis(0)));
        restart();
    }

    private void restart() throws Exception {
        close();
        sidings = open();
    }

    @Test
    void aNewRecordStaysNewOnDisk() {
        add(Past.NEW, 0, 1, 0);
        deliverAll();
        assertThat(sent).extracting(Place::past).containsExactly(Past.NEW, Past.NEW, Past.NEW);
    }

    @Test
    void unlessAnEarlierRunMayHaveSentIt() throws Exception {
        add(Past.NEW, 0, 1, 2, 0);
        sidings.sendNext();
        sidings.sync();
        restartWithLastFile(text -> text);
        deliverAll();
        assertThat(sent)
                .extracting(Place::past)
                .containsExactly(Past.NEW, Past.MAYBE_REPLAYED, Past.MAYBE_REPLAYED, Past.NEW);
    }

    @Test
    void aBrokersRepeatIsNotKeptTwice() throws Exception {
        add(Past.NEW, 0, 1, Place.UNNUMBERED);
        restartWithLastFile(text -> text);
        add(Past.MAYBE_REPLAYED, 0, 1, Place.UNNUMBERED, 2);
        sidings.add(line(Past.MAYBE_REPLAYED, 1, "another"), null, () -> {});
        assertThat(deliverAll()).containsExactly(0L, 1L, Place.UNNUMBERED, Place.UNNUMBERED, 2L, 1L);
    }

    @Test
    void butItHoldsItsOffsetBack() {
        add(Past.MAYBE_REPLAYED, 0, 1);
        List<String> released = new ArrayList<>();
        sidings.add(line(Past.REPLAYED, 0, "trip"), new Hold("a partition", () -> released.add("first")), () -> {});
        add(Past.REPLAYED, 1, 2);
        assertThat(released).isEmpty();
        assertThat(deliverAll()).containsExactly(0L, 1L, 2L);
        assertThat(released).hasSize(1);
    }

    @Test
    void recordsThatMetAFullDiskLeaveMemoryOnceItHasRoom() {
        sidings.mostBytes = -1;
        add(Past.NEW, 0, 1);
        assertThat(settled).isEmpty();
        sidings.mostBytes = Long.MAX_VALUE;
        sidings.sendNext();
        assertThat(settled).containsExactly(0L, 1L);
        assertThat(deliverAll()).isEqualTo(settled);
    }

    @Test
    void aFileThatHasLostRecordsIsOneGap() throws Exception {
        add(Past.NEW, 0, 1, 2, 3);
        restartWithLastFile(text -> text.lines().findFirst().orElseThrow());
        restartWithLastFile(text -> text);
        assertThat(deliverAll()).containsExactly(0L, 1L);
        assertThat(gaps).singleElement().asString().contains("2 of its 3");
    }

    @Test
    void aTornWriteIsNone() throws Exception {
        add(Past.NEW, 0, 1);
        restartWithLastFile(text -> text + "\0\0\n{\"dig");
        assertThat(deliverAll()).containsExactly(0L, 1L);
        assertThat(gaps).isEmpty();
    }

    @Test
    void aChangedRecordIsNotSent() {
        add(Past.NEW, 0, 1);
        assertThatThrownBy(() -> restartWithLastFile(text -> text.replace("\"position\":1", "\"position\":9")))
                .hasMessageContaining("damaged");
    }

    @Test
    void noFlippedBitChangesALine() throws IOException {
        add(Past.NEW, 0);
        Path file = files().getFirst();
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(file, damaged);
            try {
                assertThat(Siding.found(home.resolve("waiting-0"), file).read((_, detail) -> gaps.add(detail)))
                        .usingRecursiveComparison()
                        .isEqualTo(List.of(line(Past.NEW, 0, "trip")));
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("damaged");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFileThatIsMissingIsOneGap(int which) throws Exception {
        add(Past.NEW, 0, 1);
        Files.delete(files().get(which));
        restart();
        restart();
        assertThat(deliverAll()).containsExactly(1L - which);
        restart();
        assertThat(gaps).singleElement().asString().contains("1 of its 2 files");
    }

    @Test
    void soIsOneThatGoesWhileTheBridgeRuns() throws Exception {
        add(Past.NEW, 0, 1);
        Files.delete(files().getFirst());
        assertThat(deliverAll()).containsExactly(1L);
        restart();
        assertThat(gaps).hasSize(1);
    }

    @Test
    void soIsAFolderThatIsPutBackFromACopy() throws Exception {
        Path note = note();
        byte[] copy = Files.readAllBytes(note);
        FileTime made = Files.readAttributes(note, BasicFileAttributes.class).creationTime();
        // A file system's clock moves in steps.
        while (Files.readAttributes(note, BasicFileAttributes.class)
                .creationTime()
                .equals(made)) {
            add(Past.NEW, settled.size());
        }
        close();
        for (Path file : files()) {
            Files.delete(file);
        }
        Files.write(note, copy);
        sidings = open();
        restart();
        assertThat(gaps).singleElement().asString().contains("is a copy");
    }

    @Test
    void butNotBeforeAnythingCanWaitThere() throws Exception {
        finalised = false;
        restartWithNoteOfAnotherFile();
        finalised = true;
        restart();
        assertThat(gaps).isEmpty();
    }

    @Test
    void unlessItsFilesHaveOutlastedARestore() throws Exception {
        add(Past.NEW, 0);
        finalised = false;
        restartWithNoteOfAnotherFile();
        assertThat(gaps).singleElement().asString().contains("is a copy");
    }

    @Test
    void aDeliveredFileThatOutlivesACrashHidesNoLoss() throws Exception {
        add(Past.NEW, 0, 1);
        List<Path> both = files();
        byte[] first = Files.readAllBytes(both.getFirst());
        sidings.sendNext();
        sidings.sync();
        Files.write(both.getFirst(), first);
        Files.delete(both.getLast());
        restart();
        assertThat(gaps).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatCannotBeWrittenWaitInMemory(boolean mended) throws Exception {
        Path second = Files.createDirectory(new Siding(home.resolve("waiting-0"), 2).path());
        add(Past.NEW, 0, 1, 2);
        assertThat(settled).containsExactly(0L);
        if (mended) {
            Files.delete(second);
            Files.writeString(second, "half a wri");
            sidings.sync();
            restart();
        }
        assertThat(deliverAll()).containsExactly(0L, 1L, 2L).isEqualTo(settled);
        restart();
        assertThat(gaps).isEmpty();
    }
}
