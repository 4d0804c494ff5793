package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
    @Test
    void itIsTheShareOfAllTicksSinceTheLastReading(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("stat");
        StolenTime stolen = new StolenTime(file);
        assertThat(stolen.percentSinceAsked()).isZero();

        Files.writeString(file, "cpu  100 0 100 800 0 0 0 0 0 0\ncpu0 1 2 3\n");
        assertThat(stolen.percentSinceAsked()).isZero();
        Files.writeString(file, "cpu  200 0 150 950 0 0 0 100 70 0\ncpu0 1 2 3\n");
        assertThat(stolen.percentSinceAsked()).isEqualTo(25);
    }

    @Test
    void anyFileGivesAPercentage(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("stat");
        StolenTime stolen = new StolenTime(file);
        SplittableRandom random = new SplittableRandom(1);
        String letters = "0123456789     -c\n";
        for (int i = 0; i < 300; i++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(60), 0, letters.length()).forEach(at -> text.append(letters.charAt(at)));
            Files.writeString(file, text);
            assertThat(stolen.percentSinceAsked()).isBetween(0, 100);
        }
    }
}
