package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Since;
import java.util.List;

/**
 * Asks the receiver's home to create it before passing the mail on.
 *
 * @param waiting only on the way to the home: the sender's older letters for that name. The new agent gets them with its
 *     first message, and behind it
 */
public record Spawn(String type, String host, @Since(3) List<Entry.Letter> waiting) {
    public Spawn(String type, String host) {
        this(type, host, List.of());
    }
}
