package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole cluster takes one server's word for its era and its level. */
class FlippedBitsTest {
    @TempDir
    private Path data;

    /** Empty if the folder is refused. */
    private List<Object> opened() {
        try (DataFolder folder = DataFolder.open(data, "s")) {
            return List.of(folder.identity(), LevelFile.read(data));
        } catch (IOException _) {
            return List.of();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "level"})
    void noBitChangesEither(String name) throws IOException {
        Files.writeString(data.resolve("identity"), "s\nera 100 restored\nnext 200 restored\n");
        LevelFile.write(data, Release.CURRENT.oldest());
        List<Object> sound = opened();
        assertThat(sound)
                .containsExactly(
                        new IdentityFile("s", new Era(100, true), new Era(200, true)), Release.CURRENT.oldest());

        byte[] bytes = Files.readAllBytes(data.resolve(name));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(data.resolve(name), damaged);
            assertThat((Object) opened()).as("bit %d", bit).isIn(sound, List.of());
        }
    }
}
