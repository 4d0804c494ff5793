package dev.hopmail.core.host;

import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes the ids of confirmed commands from one of a host's processes to the next, since its depot may never have heard.
 *
 * @param earlier those that earlier processes noted
 * @param note must not block
 */
public record Confirmations(Set<String> earlier, Consumer<String> note) {
    public static final Confirmations NONE = new Confirmations(Set.of(), _ -> {});
}
