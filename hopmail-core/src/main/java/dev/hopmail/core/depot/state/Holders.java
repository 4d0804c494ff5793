package dev.hopmail.core.depot.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that were given an effect. One may be frozen between its last check and its write, so time clears none.
 *
 * @param latest the host of the attempt under way, or empty
 * @param open those whose attempts were given up for lost, and which have yet to say that they have ended
 * @param confirmedTo one that has since said that the device acted, or empty
 */
public record Holders(String latest, List<String> open, String confirmedTo) {
    static final Holders NONE = new Holders("", List.of(), "");

    Holders givenTo(String host) {
        return new Holders(host, open, confirmedTo);
    }

    Holders answered() {
        return givenTo("");
    }

    Holders lost() {
        return latest.isEmpty() || open.contains(latest)
                ? answered()
                : new Holders(
                        "", Stream.concat(open.stream(), Stream.of(latest)).toList(), confirmedTo);
    }

    Holders closed(String host, boolean acted) {
        return new Holders(
                latest, open.stream().filter(other -> !other.equals(host)).toList(), acted ? host : confirmedTo);
    }

    /** Why nobody can say that it has not acted and never will, or null. */
    public @Nullable String doubt() {
        if (!confirmedTo.isEmpty()) {
            return "the device confirmed it to " + confirmedTo;
        }
        return open.isEmpty() ? null : String.join(" and ", open) + " may still send it";
    }
}
