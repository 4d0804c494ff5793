package dev.hopmail.core.mail;

/**
 * An operator's order to take back unsaved mail. The mail stays in its outbox until the receiver has barred it, since a
 * copy may be on its way.
 *
 * @param receiver or empty for all
 * @param through the last number that it covers
 * @param discard drops the mail, which otherwise returns to its sender as undeliverable
 */
public record Recall(String receiver, long through, boolean discard) {
    /** What its sender is told of each letter. */
    public static final String REASON = "an operator recalled it";
}
