package dev.hopmail.core.log;

/** What a voter knows of where its disk came from. Once its group has vouched for it, it is its own again. */
public enum DiskOrigin {
    /** It knows nothing against it, as after a kill or a power cut. */
    OWN(""),
    /** An operator has vouched for it. */
    TRUSTED(""),
    COPY("a copy"),
    /** It is older than its machine's evidence. */
    OLD("old"),
    DAMAGED("damaged"),
    EMPTY("empty");

    /** What is wrong with it, or empty. */
    final String flaw;

    DiskOrigin(String flaw) {
        this.flaw = flaw;
    }
}
