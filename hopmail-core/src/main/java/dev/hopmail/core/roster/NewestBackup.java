package dev.hopmail.core.roster;

import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The roster's note of the newest cut that any backup has finished, by which it can say when backups have stopped. */
final class NewestBackup {
    private NewestBackup() {}

    /** Null for a late copy, or a cut that another backup has passed. */
    static RosterRecord.@Nullable BackedUp note(RosterState state, BackupRequest.NoteCut cut, long micros) {
        RosterRecord.BackedUp last = state.newestBackup;
        boolean passed = last != null && last.era() == cut.era() && last.cut() >= cut.cut();
        return passed || cut.era() != state.map().era()
                ? null
                : new RosterRecord.BackedUp(cut.era(), cut.cut(), micros - cut.ageMicros(), cut.alertAfterSeconds());
    }

    static ServerAnswer.RosterStatus addTo(ServerAnswer.RosterStatus status, RosterState state, long micros) {
        RosterRecord.BackedUp last = state.newestBackup;
        if (last == null) {
            return status;
        }
        long age = Math.max(0, TimeUnit.MICROSECONDS.toSeconds(micros - last.micros()));
        List<DepotStatus.Alert> alerts = new ArrayList<>(status.alerts());
        if (last.alertAfterSeconds() > 0 && age >= last.alertAfterSeconds()) {
            alerts.add(new DepotStatus.Alert(
                    "backup-old",
                    "cut " + last.cut(),
                    "the newest backup is " + words(age) + " old, and another was due within "
                            + words(last.alertAfterSeconds()) + ". See: hopmail backup"));
        }
        return new ServerAnswer.RosterStatus(
                status.locks(),
                status.unreportedHosts(),
                alerts,
                new ServerAnswer.BackupAge(age, last.alertAfterSeconds()),
                status.balancing(),
                status.standings());
    }

    private static String words(long seconds) {
        return seconds < 120 ? seconds + " s" : seconds < 7_200 ? seconds / 60 + " min" : seconds / 3_600 + " h";
    }
}
