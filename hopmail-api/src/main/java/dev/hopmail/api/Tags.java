package dev.hopmail.api;

/** Where an agent's {@linkplain Turn#tag(String, String) tags} lie in its state, and what they may be. */
public final class Tags {
    public static final int NAME_CHARS = 63;

    private static final String KEY_PREFIX = "tag:";

    private Tags() {}

    /** The key that holds a tag's value. */
    public static StateKey<String> key(String name) {
        return StateKey.of(KEY_PREFIX + checkName(name), String.class);
    }

    /** Checks a tag's name, and returns it. */
    public static String checkName(String name) {
        if (name.isEmpty() || name.length() > NAME_CHARS) {
            throw new IllegalArgumentException(
                    "a tag's name must have 1 to " + NAME_CHARS + " characters, not " + name.length());
        }
        if (name.contains("=")) {
            throw new IllegalArgumentException("a tag's name must not contain =, as " + name + " does");
        }
        return Limits.checkText("a tag's", name);
    }

    /** Checks the value of the tag with that name, and returns it. */
    public static String checkValue(String name, String value) {
        try {
            return Limits.checkText("a value's", value);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the value of the tag " + name + " must have 1 to " + Limits.NAME_CHARS + " printable characters",
                    e);
        }
    }
}
