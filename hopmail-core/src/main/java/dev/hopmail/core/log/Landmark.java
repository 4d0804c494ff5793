package dev.hopmail.core.log;

/**
 * A committed entry, for a witness to keep.
 *
 * @param boot its leader's, which tells it from an entry that took its place after a rollback
 * @param seal shows that its group issued it
 */
public record Landmark(LogPosition position, long boot, long seal) {
    public static final Landmark NONE = new Landmark(LogPosition.START, 0, 0);
}
