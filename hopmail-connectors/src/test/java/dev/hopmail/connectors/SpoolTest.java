package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    private static final int MIB = 1 << 20;

    @TempDir
    Path folder;

    private final List<String> lost = new ArrayList<>();

    private Spool.Body add(Spool.Body body, String name, int bytes) {
        body.add(new byte[bytes], why -> lost.add(name + ": " + why));
        return body;
    }

    @Test
    void anAnswerThatOutgrowsTheHeapComesBackTheSameAndLeavesNoFile() throws IOException {
        byte[] answer = new byte[3 * MIB];
        new Random(1).nextBytes(answer);
        Spool.Body body = new Spool(MIB, folder, 8 * MIB).new Body();
        for (int from = 0; from < answer.length; from += 8192) {
            body.add(Arrays.copyOfRange(answer, from, from + 8192), lost::add);
        }

        assertThat(Arrays.equals(body.bytes(), answer)).isTrue();
        body.clear();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void pastItsBudgetOnlySmallAnswersStayInTheHeap() {
        Spool spool = new Spool(MIB, folder.resolve("missing"), 8 * MIB);
        Spool.Body first = add(spool.new Body(), "first", MIB);
        add(spool.new Body(), "small", 100);
        add(spool.new Body(), "large", MIB / 2);
        first.clear();
        add(spool.new Body(), "later", MIB / 2);

        assertThat(lost).singleElement().asString().startsWith("large: its answer cannot be kept in " + folder);
    }

    @Test
    void whenTheFilesAreFullTheAnswerThatHasStalledLongestIsGivenUp() {
        Spool spool = new Spool(0, folder, 4 * MIB);
        add(spool.new Body(), "whole", MIB).end();
        Spool.Body slow = add(spool.new Body(), "slow", MIB / 2);
        add(spool.new Body(), "stalled", MIB);
        add(slow, "slow", MIB / 2);

        assertThat(add(spool.new Body(), "healthy", 2 * MIB).size()).isEqualTo(2 * MIB);
        assertThat(lost).singleElement().asString().startsWith("stalled");
    }
}
