package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * All that a verified boot had promised: its last vote, and its log through one entry. Kept outside its disk.
 *
 * @param earlier the boots whose evidence it took over, while rolls that it lacks may still name them
 */
public record RestartEvidence(
        long boot,
        Ballot ballot,
        long index,
        long term,
        @Since(7) List<Long> earlier) {
    public RestartEvidence(long boot, Ballot ballot, long index, long term) {
        this(boot, ballot, index, term, List.of());
    }

    public RestartEvidence after(List<Long> boots) {
        return new RestartEvidence(boot, ballot, index, term, boots);
    }
}
