package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * Asks the receiver's home to create it before passing the mail on.
 *
 * @param waiting empty, except in logs of format 3, where a creation carried its sender's older letters for that name
 * @param turnEnd the last number that the creating turn gave to any letter, or 0 if it was not recorded
 */
public record Spawn(
        String type,
        String host,
        @Since(3) List<Entry.Letter> waiting,
        @Since(4) long turnEnd) {
    public Spawn(String type, String host) {
        this(type, host, List.of(), 0);
    }

    Spawn endingTurnAt(long seq) {
        return new Spawn(type, host, waiting, seq);
    }
}
