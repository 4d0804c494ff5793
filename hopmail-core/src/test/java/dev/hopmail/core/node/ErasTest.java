package dev.hopmail.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Identity.Role;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ErasTest {
    private static final Era FIRST = new Era(100, false);
    private static final Era RESTORED = new Era(200, true);

    private static Eras in(Role role, Era era) {
        Eras eras = new Eras(role);
        eras.enter(era);
        return eras;
    }

    private static boolean admits(Eras server, Role role, Era theirs) {
        return server.admit(new Identity(role, "peer"), theirs, false).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER", "HOST"})
    void aRestoredEraIsNotLeftOnTheWordOfAnEmptyServer(Role role) {
        Era dead = new Era(900, true);
        Eras emptied = in(Role.SERVER, FIRST);
        emptied.holds(() -> true, false);
        var _ = admits(emptied, Role.SERVER, dead);
        Eras sound = in(role, RESTORED);

        var _ = sound.welcomed("emptied", emptied.highest(), emptied.apart(), RESTORED);
        emptied.holds(() -> true, emptied.hearsay());
        emptied.enter(dead);
        var _ = sound.welcomed("emptied", dead, emptied.apart(), RESTORED);
        assertThat(sound.highest()).isEqualTo(RESTORED);

        emptied.holds(() -> false, true);
        var _ = sound.welcomed("filled", dead, emptied.apart(), RESTORED);
        assertThat(sound.highest()).isEqualTo(dead);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER", "HOST"})
    void norOnThatOfAServerWithTheDiskOfAnEarlierRestore(Role role) {
        Era dead = new Era(900, true);
        Eras old = in(Role.SERVER, new Era(150, true));
        old.holds(() -> false, false);
        var _ = admits(old, Role.SERVER, dead);
        Eras sound = in(role, RESTORED);

        var _ = sound.welcomed("old", old.highest(), old.apart(), RESTORED);
        old.holds(() -> true, old.hearsay());
        old.enter(dead);
        var _ = sound.welcomed("old", dead, old.apart(), RESTORED);

        assertThat(sound.highest()).isEqualTo(RESTORED);
    }

    @ParameterizedTest
    @EnumSource
    void aLinkJoinsOneEraAndOnlyServersStopAServer(Role role) {
        assertThat(admits(in(Role.SERVER, RESTORED), role, RESTORED)).isTrue();
        assertThat(admits(in(Role.SERVER, RESTORED), role, FIRST)).isFalse();
        assertThat(admits(in(Role.SERVER, RESTORED), role, Era.NONE)).isEqualTo(role != Role.SERVER);

        Eras server = in(Role.SERVER, FIRST);
        assertThat(admits(server, role, RESTORED)).isFalse();
        boolean trusted = role == Role.SERVER;
        assertThat(server.stopped()).isEqualTo(trusted);
        assertThat(admits(server, Role.HOST, FIRST)).isEqualTo(!trusted);
    }

    @ParameterizedTest
    @EnumSource
    void onlyAnAdminCanStandAside(Role role) {
        Eras server = in(Role.SERVER, FIRST);
        server.heard(RESTORED);
        assertThat(server.admit(new Identity(role, "peer"), Era.NONE, true).isEmpty())
                .isEqualTo(role == Role.ADMIN);
    }

    @Test
    void aHostTakesItsFirstEraOnTheLinkThatNamesItButNoLaterOne() {
        Eras host = new Eras(Role.HOST);
        assertThat(host.welcomed("server-0", FIRST, false, Era.NONE)).isTrue();
        assertThat(host.welcomed("server-0", RESTORED, false, Era.NONE)).isFalse();
        assertThat(host.own()).isEqualTo(RESTORED);
        assertThat(host.welcomed("server-0", FIRST, false, Era.NONE)).isFalse();
        assertThat(host.welcomed("server-0", RESTORED, false, FIRST))
                .as("its node has yet to leave the first")
                .isFalse();
        assertThat(host.welcomed("server-0", RESTORED, false, RESTORED)).isTrue();
    }

    @Test
    void dataWithNoEraTakesOneUnlessARestoreBeganIt() {
        Eras server = new Eras(Role.SERVER);
        assertThat(admits(server, Role.HOST, Era.NONE)).isFalse();
        assertThat(server.stepTo(FIRST, false)).isEqualTo(Eras.Step.TAKE);
        assertThat(server.stepTo(RESTORED, false)).isEqualTo(Eras.Step.SWITCH);
        assertThat(in(Role.SERVER, FIRST).stepTo(new Era(300, false), true)).isEqualTo(Eras.Step.SWITCH);
        assertThat(in(Role.SERVER, FIRST).stepTo(new Era(300, false), false)).isEqualTo(Eras.Step.STOP);
    }

    @Test
    void theNextEraIsAboveWhatHostsHaveShownWhateverTheClockSays() {
        Eras server = in(Role.SERVER, FIRST);
        assertThat(admits(server, Role.HOST, RESTORED)).isFalse();
        assertThat(admits(server, Role.HOST, new Era(Long.MAX_VALUE, true))).isFalse();
        assertThat(Era.after(server.highestShown(), 0, new SplittableRandom(1))).isBetween(201L, 100_000L);
    }

    @Test
    void dataWithNoEraTakesItsFirstOnlyFromAServerOfItsMapButARestoredOneFromAny() {
        Eras upgraded = new Eras(Role.SERVER);
        upgraded.among(List.of("server-0", "server-1"));

        assertThat(upgraded.admit(new Identity(Role.SERVER, "server-3"), FIRST, false))
                .isNotEmpty();
        assertThat(upgraded.welcomed("server-3", FIRST, false, Era.NONE)).isFalse();
        assertThat(upgraded.highest()).isEqualTo(Era.NONE);

        var _ = upgraded.welcomed("server-1", FIRST, false, Era.NONE);
        assertThat(upgraded.highest()).isEqualTo(FIRST);
        var _ = upgraded.welcomed("server-3", RESTORED, false, Era.NONE);
        assertThat(upgraded.highest()).isEqualTo(RESTORED);
    }
}
