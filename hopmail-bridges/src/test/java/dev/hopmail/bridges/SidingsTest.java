package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private @Nullable Long epoch;
    private Sidings sidings;

    SidingsTest(@TempDir Path home) throws Exception {
        this.home = home;
        sidings = open();
    }

    private Sidings open() throws Exception {
        return Sidings.open(
                home.resolve("waiting"), true, new Warnings(), (_, detail) -> gaps.add(detail), (line, onSettled) -> {
                    sent.add(line.place());
                    onSettled.run();
                });
    }

    @AfterEach
    void close() throws IOException {
        sidings.close();
    }

    private Siding.Line line(long position, String text) {
        Place place = new Place("topic", "plain", null, epoch, null, position, null);
        return new Siding.Line("f-12", "", place, "test", null, text.getBytes(StandardCharsets.UTF_8));
    }

    private void add(long... positions) {
        for (long position : positions) {
            sidings.add(line(position, "trip"), null, () -> settled.add(position));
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

    private void restart() throws Exception {
        close();
        sidings = open();
    }

    @Test
    void aBrokersRepeatIsNotKeptTwice() throws Exception {
        add(0, 1, Place.UNNUMBERED);
        restartWithLastFile(text -> text);
        add(0, 1, Place.UNNUMBERED, 2);
        sidings.add(line(1, "another"), null, () -> {});
        assertThat(deliverAll()).containsExactly(0L, 1L, Place.UNNUMBERED, Place.UNNUMBERED, 2L, 1L);
    }

    @Test
    void butItHoldsItsOffsetBack() {
        epoch = 3L;
        add(0, 1);
        List<String> released = new ArrayList<>();
        sidings.add(line(0, "trip"), new Hold("a partition", () -> released.add("first")), () -> {});
        add(1, 2);
        assertThat(released).isEmpty();
        assertThat(deliverAll()).containsExactly(0L, 1L, 2L);
        assertThat(released).hasSize(1);
    }

    @Test
    void anOffsetInALaterEpochIsNoRepeat() {
        for (epoch = 3L; epoch <= 4; epoch++) {
            add(0, 1);
        }
        assertThat(deliverAll()).containsExactly(0L, 1L, 0L, 1L);
    }

    @Test
    void recordsThatMetAFullDiskLeaveMemoryOnceItHasRoom() {
        sidings.mostBytes = -1;
        add(0, 1);
        assertThat(settled).isEmpty();
        sidings.mostBytes = Long.MAX_VALUE;
        sidings.sendNext();
        assertThat(settled).containsExactly(0L, 1L);
        assertThat(deliverAll()).isEqualTo(settled);
    }

    @Test
    void aFileThatHasLostRecordsIsOneGap() throws Exception {
        add(0, 1, 2, 3);
        restartWithLastFile(text -> text.lines().findFirst().orElseThrow());
        restartWithLastFile(text -> text);
        assertThat(deliverAll()).containsExactly(0L, 1L);
        assertThat(gaps).singleElement().asString().contains("2 of its 3");
    }

    @Test
    void aTornWriteIsNone() throws Exception {
        add(0, 1);
        restartWithLastFile(text -> text + "\0\0\n{\"dig");
        assertThat(deliverAll()).containsExactly(0L, 1L);
        assertThat(gaps).isEmpty();
    }

    @Test
    void aChangedRecordIsNotSent() {
        add(0, 1);
        assertThatThrownBy(() -> restartWithLastFile(text -> text.replace("\"position\":1", "\"position\":9")))
                .hasMessageContaining("damaged");
    }

    @Test
    void noFlippedBitChangesALine() throws IOException {
        add(0);
        Path file = files().getFirst();
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(file, damaged);
            try {
                assertThat(Siding.found(home.resolve("waiting-0"), file).read((_, detail) -> gaps.add(detail)))
                        .usingRecursiveComparison()
                        .isEqualTo(List.of(line(0, "trip")));
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("damaged");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFileThatIsMissingIsOneGap(int which) throws Exception {
        add(0, 1);
        Files.delete(files().get(which));
        restart();
        restart();
        assertThat(deliverAll()).containsExactly(1L - which);
        restart();
        assertThat(gaps).singleElement().asString().contains("1 of its 2 files");
    }

    @Test
    void soIsOneThatGoesWhileTheBridgeRuns() throws Exception {
        add(0, 1);
        Files.delete(files().getFirst());
        assertThat(deliverAll()).containsExactly(1L);
        restart();
        assertThat(gaps).hasSize(1);
    }

    @Test
    void aDeliveredFileThatOutlivesACrashHidesNoLoss() throws Exception {
        add(0, 1);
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
        add(0, 1, 2);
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
