package dev.hopmail.core.log;

/** A frame that says what its sender knows of the past of the group that it goes to. */
public interface Testimony {
    /** The last landmark that the group gave the sender's process. */
    Landmark seen();

    /** The highest number of a parcel that the sender has taken from the group. */
    default long taken() {
        return 0;
    }
}
