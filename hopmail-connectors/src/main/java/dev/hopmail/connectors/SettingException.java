package dev.hopmail.connectors;

import java.io.Serial;

/** A connector's setting is wrong. */
public final class SettingException extends IllegalArgumentException {
    @Serial
    private static final long serialVersionUID = 1;

    private final String setting;

    SettingException(String connector, String key, String problem) {
        super("connector " + connector + ": " + key + " " + problem);
        setting = connector + "." + key;
    }

    /** As {@code NAME.KEY}. It may be one that is missing. */
    public String setting() {
        return setting;
    }
}
