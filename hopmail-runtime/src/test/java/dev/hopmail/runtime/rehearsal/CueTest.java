package dev.hopmail.runtime.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.Duty;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CueTest {
    private static final long SECOND = 1_000_000_000;
    private static final int BUSY = 2_000;
    private static final int NEVER = -1;

    private final Cue cue = new Cue(BUSY, 0);
    private long now;
    private long turns;
    private boolean leads;
    private boolean settled = true;
    private long stallNanos;
    private long freeHeapBytes = 4L << 30;

    private Cue.Sight sight() {
        return new Cue.Sight(now, Map.of(2, new Duty(leads, settled, turns)), settled, stallNanos, freeHeapBytes);
    }

    /** Looks once a second, and gives the seconds until a rehearsal begins. */
    private int secondsToBegin(int turnsPerSecond, int mostSeconds) {
        for (int second = 1; second <= mostSeconds; second++) {
            now += SECOND;
            turns += turnsPerSecond;
            if (cue.begins(sight())) {
                return second;
            }
        }
        return NEVER;
    }

    @Test
    void aFollowerRehearsesOnlyOnceItsDepotHasBeenBusyForSeconds() {
        assertThat(secondsToBegin(0, 5)).isEqualTo(NEVER);
        assertThat(secondsToBegin(BUSY - 1, 1_000)).isEqualTo(NEVER);
        assertThat(secondsToBegin(100 * BUSY, 1)).isEqualTo(NEVER);
        assertThat(secondsToBegin(0, 1)).isEqualTo(NEVER);
        assertThat(secondsToBegin(BUSY, 10)).isEqualTo(3);
        cue.rehearsed();
        assertThat(secondsToBegin(BUSY, 1_000)).isEqualTo(NEVER);
    }

    @Test
    void oneThatLedOnlyBeforeTheLoadIsCold() {
        leads = true;
        assertThat(secondsToBegin(10, 600)).isEqualTo(NEVER);
        leads = false;
        assertThat(secondsToBegin(BUSY, 10)).isEqualTo(3);
    }

    @Test
    void oneThatHasLedTheLoadIsWarm() {
        leads = true;
        assertThat(secondsToBegin(10_000, 11)).isEqualTo(NEVER);
        assertThat(cue.warm()).isTrue();
    }

    @Test
    void itWaitsUntilTheBacklogOfARecoveryIsLikelyToBeGone() {
        settled = false;
        assertThat(secondsToBegin(50 * BUSY, 5)).isEqualTo(NEVER);
        settled = true;
        assertThat(secondsToBegin(BUSY, 60)).isEqualTo(1 + 18);
        settled = false;
        assertThat(secondsToBegin(0, 3_600)).isEqualTo(NEVER);
        settled = true;
        assertThat(secondsToBegin(BUSY, 60)).isEqualTo(1 + Cue.LONGEST_DRAIN_NANOS / SECOND);
    }

    @Test
    void aSlowFoundingIsNoRecovery() {
        settled = false;
        assertThat(secondsToBegin(0, 30)).isEqualTo(NEVER);
        settled = true;
        assertThat(secondsToBegin(0, 1)).isEqualTo(NEVER);
        assertThat(secondsToBegin(BUSY, 10)).isEqualTo(3);
    }

    @Test
    void itBeginsOnlyWithMoreHeapThanItWillTake() {
        freeHeapBytes = Cue.STARTING_HEAP_BYTES - 1;
        assertThat(secondsToBegin(BUSY, 100)).isEqualTo(NEVER);
        assertThat(Cue.objection(sight())).isEmpty();
    }

    @Test
    void itGivesWayToRealWork() {
        assertThat(Cue.objection(sight())).isEmpty();
        freeHeapBytes = Cue.LEAST_HEAP_BYTES - 1;
        assertThat(Cue.objection(sight())).contains("heap");
        stallNanos = Cue.MOST_STALL_NANOS + 1;
        assertThat(Cue.objection(sight())).contains("CPU");
        settled = false;
        assertThat(Cue.objection(sight())).contains("recovering");
        leads = true;
        assertThat(Cue.objection(sight())).contains("leads");
    }

    @Test
    void triesThatStopComeEverMoreSeldomAndAddUp() {
        assertThat(secondsToBegin(BUSY, 10)).isPositive();
        for (int rest : new int[] {2, 4, 8}) {
            cue.gaveWay(now, Cue.WARMING_TURNS / 4);
            assertThat(secondsToBegin(BUSY, 60)).isEqualTo(rest);
        }
        cue.gaveWay(now, Cue.WARMING_TURNS / 4);
        assertThat(cue.warm()).isTrue();
    }
}
