package dev.hopmail.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Presence;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandHistoryTest {
    private static final Moment IN_THE_CUT = new Moment(1, 0);
    private static final Restore RESTORE = new Restore(2, 1, 0, Restore.Source.BACKUP);

    private final CommandHistory history = new CommandHistory("host-1", List.of(), 7);

    private void sendInANewSession(String device) {
        history.reached(IN_THE_CUT);
        history.nextSession();
        history.add(
                new CommandStore.Sent(IN_THE_CUT, new CommandNote(0, "rtu", false, device, "crew", device, "trip", 0)));
    }

    /** Servers that were emptied or put back count their cuts again. */
    @Test
    void aCommandOfASessionThatTheBackupLacksIsLostWhateverItsCutNumber() {
        sendInANewSession("tap");
        Presence backedUp = Presence.of(history.claim(List.of()), 1);
        sendInANewSession("breaker");

        Clearance unjudged =
                new Clearance(2, 0, List.of(RESTORE), List.of(), false, List.of(), List.of(), List.of(), null);
        assertThat(history.losses(unjudged, backedUp).locks())
                .extracting(lock -> lock.target().device())
                .containsExactly("breaker");
    }
}
