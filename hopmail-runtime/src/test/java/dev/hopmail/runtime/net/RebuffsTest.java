package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RebuffsTest {
    private static final long SECOND = 1_000_000_000L;

    private final Rebuffs rebuffs = new Rebuffs();

    private int dials(int addresses, int fromSecond, int untilSecond) {
        int dials = 0;
        for (long now = fromSecond * SECOND; now < untilSecond * SECOND; now += SECOND / 2) {
            for (int address = 0; address < addresses; address++) {
                if (rebuffs.admits("s" + address, now)) {
                    dials++;
                    rebuffs.refused("s" + address, now);
                }
            }
        }
        return dials;
    }

    @Test
    void aHostThatStaysRefusedDialsEachServerOnceAMinute() {
        dials(3, 0, 600);

        assertThat(dials(3, 600, 1_200)).isEqualTo(30);
    }

    @Test
    void oneWelcomeOpensAllAddressesButOnlyIfItsServerHadRefused() {
        dials(3, 0, 600);
        int soon = 600;
        while (!rebuffs.admits("s0", soon * SECOND)) {
            soon++;
        }

        rebuffs.welcomed("another");
        assertThat(rebuffs.admits("s0", soon * SECOND)).isFalse();
        rebuffs.welcomed("s1");
        assertThat(rebuffs.admits("s0", soon * SECOND)).isTrue();
    }
}
