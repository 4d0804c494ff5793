package dev.hopmail.core.host;

/** Abandons a handler. An error, so that a handler's own {@code catch (Exception e)} lets it pass. */
final class Abandonment extends Error {
    private static final long serialVersionUID = 1;

    Abandonment(String awaited) {
        super("this turn will run again once " + awaited, null, false, false);
    }
}
