package dev.hopmail.core.log;

/** A committed entry, for a witness to keep. Its leader's boot tells it from one that took its place after a rollback. */
public record Landmark(LogPosition position, long boot) {
    public static final Landmark NONE = new Landmark(LogPosition.START, 0);

    /** One that no log will ever hold, so that a loss stays known after snapshots have covered its place. */
    public Landmark lost() {
        return new Landmark(new LogPosition(Long.MAX_VALUE, position.term()), boot);
    }
}
