package dev.hopmail.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Identity.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LevelsTest {
    private static final int LEVEL = Release.CURRENT.newest();
    private static final Release NEXT = new Release("9.1", LEVEL, LEVEL + 1);
    private static final Release AFTER_NEXT = new Release("9.2", LEVEL + 1, LEVEL + 2);
    private static final Identity SERVER = new Identity(Role.SERVER, "server-1");
    private static final Identity HOST = new Identity(Role.HOST, "host-1");

    private final Levels levels = new Levels(Release.CURRENT);

    @Test
    void aLevelIsSavedBeforeItIsUsedAndNeverFalls() {
        Levels next = new Levels(NEXT);
        List<Integer> knownWhileSaving = new ArrayList<>();
        next.resume(LEVEL, _ -> knownWhileSaving.add(next.known()));

        next.learn(LEVEL + 1);
        next.learn(LEVEL);

        assertThat(knownWhileSaving).containsExactly(LEVEL);
        assertThat(next.current()).isEqualTo(LEVEL + 1);
    }

    @Test
    void aLevelThatTheDiskRefusesIsOfferedUntilItIsSaved() {
        List<Integer> offered = new ArrayList<>();
        levels.resume(LEVEL - 1, level -> offered.add(level) && offered.size() == 3);

        levels.learn(LEVEL);
        for (int beat = 0; beat < 5; beat++) {
            levels.saveIfOwed();
        }

        assertThat(offered).containsExactly(LEVEL, LEVEL, LEVEL);
    }

    @Test
    void aLevelEndsWithItsEra() {
        Era first = new Era(1, false);
        Era restored = new Era(2, true);
        levels.heard(LEVEL, Era.NONE);
        levels.entered(first);
        assertThat(levels.known()).isEqualTo(LEVEL);

        levels.entered(restored);
        levels.heard(LEVEL, first);
        levels.heard(LEVEL - 1, restored);

        assertThat(levels.known()).isEqualTo(LEVEL - 1);
    }

    @Test
    void aServerWithAnEmptyDiskCannotFinaliseItsCluster() {
        Levels blank = new Levels(AFTER_NEXT);
        blank.met(blank.current());
        levels.learn(LEVEL);

        assertThat(blank.known()).isZero();
        assertThat(blank.admit(SERVER, NEXT, 0)).isEmpty();
        assertThat(levels.admit(SERVER, NEXT, 0)).isEmpty();
        assertThat(levels.admit(SERVER, AFTER_NEXT, 0)).contains("one level at a time");
    }

    @Test
    void whoeverIsTooOldIsToldTheReleaseThatItNeeds() {
        Release old = new Release("0.1", LEVEL - 1, LEVEL - 1);
        levels.learn(LEVEL);

        assertThat(levels.admit(HOST, old, 0))
                .contains("host-1", "install release " + Release.firstOf(LEVEL).name());
        assertThat(levels.takeRefused()).containsEntry(HOST, old);
        assertThat(levels.admit(SERVER, NEXT, LEVEL + 1)).contains("the server", "install release 9.1");
        assertThat(levels.admit(HOST, NEXT, LEVEL + 1)).isEmpty();
    }
}
