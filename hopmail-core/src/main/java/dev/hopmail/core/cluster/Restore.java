package dev.hopmail.core.cluster;

/**
 * One restore in a cluster's ancestry. Of era {@code fromEra}, the entries up to {@code cut} were kept.
 *
 * @param era the era that it began
 * @param fromEra 0 if the data had none
 * @param cut 0 unless it came from a {@link Source#BACKUP}
 */
public record Restore(long era, long fromEra, long cut, Source source) {
    /** Where its data came from. */
    public enum Source {
        /** One consistent cut, so a host can tell which of its commands came later. */
        BACKUP,
        /** Logs that end at different moments. */
        SALVAGE,
        /** Folders of a release that kept no record of commands. */
        OLD_RELEASE
    }

    public boolean lossesKnown() {
        return source == Source.BACKUP;
    }
}
