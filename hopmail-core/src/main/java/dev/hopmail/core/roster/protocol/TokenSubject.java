package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Identity;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whom a join token is for, as a list of the entries that would revoke them. An earlier release's token has bare names, and of
 * more than five only the first four.
 */
public record TokenSubject(String text) {
    private static final String SEPARATOR = ", ";

    public static TokenSubject of(List<Identity> holders) {
        return new TokenSubject(holders.stream().map(ClusterMap::revocationOf).collect(Collectors.joining(SEPARATOR)));
    }

    public String summary() {
        return Names.summary(entries().map(TokenSubject::nameIn).toList());
    }

    public boolean isShortened() {
        return text.matches(".* and \\d+ more");
    }

    public void requireNoneRevoked(ClusterMap map) {
        Set<String> holders = entries().collect(Collectors.toSet());
        for (String revoked : map.revoked()) {
            if (holders.contains(revoked) || holders.contains(nameIn(revoked))) {
                throw new HopmailException(
                        Problem.DENIED, "this token is for " + nameIn(revoked) + ", which has been revoked");
            }
        }
    }

    private Stream<String> entries() {
        return Stream.of(text.split(SEPARATOR, -1));
    }

    private static String nameIn(String entry) {
        return entry.substring(entry.indexOf(':') + 1);
    }
}
