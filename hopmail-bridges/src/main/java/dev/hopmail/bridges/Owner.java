package dev.hopmail.bridges;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whose a bridge's progress is. A bridge that went on from another's would skip records that its own agents lack, or send
 * some again under another name.
 *
 * @param cluster a digest of the cluster's identity
 * @param feeds a digest of the options that choose each record's agent, kind and position
 * @param prefix what its sources' names begin with
 * @param predecessor the ids, with commas between them, of owners that an operator has let this one go on from or beside. Or null
 */
record Owner(
        String cluster,
        String feeds,
        String prefix,
        @Nullable String predecessor) {
    private static final int DIGEST_CHARS = 12;
    private static final Pattern ID = Pattern.compile("(\\w+)\\.(\\w+)\\.((?:[\\w.*+-]|%\\p{XDigit}{2})+)");

    static String digest(List<String> facts) {
        return UUID.nameUUIDFromBytes(String.join("\0", facts).getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "")
                .substring(0, DIGEST_CHARS);
    }

    /** It has no spaces, commas or semicolons. */
    String id() {
        return cluster + "." + feeds + "." + URLEncoder.encode(prefix, StandardCharsets.UTF_8);
    }

    boolean takesOver(String id) {
        return predecessor != null && List.of(predecessor.split(",", -1)).contains(id);
    }

    /** Whether the owner with that id has the same templates. */
    boolean hasFeedsOf(String id) {
        Matcher other = ID.matcher(id);
        return other.matches() && other.group(2).equals(feeds);
    }

    /**
     * Refuses another's progress.
     *
     * @param found the id that the progress bears, which is empty if it is from release 0.6.0 or an operator
     * @param progress names it to the operator
     * @param option the one that gives a bridge progress of its own
     */
    void require(String found, String progress, String option) throws IOException {
        if (found.isEmpty() || found.equals(id()) || takesOver(found)) {
            return;
        }
        Matcher other = ID.matcher(found);
        boolean sameCluster = other.matches() && other.group(1).equals(cluster);
        if (sameCluster && hasFeedsOf(found)) {
            String name = URLDecoder.decode(other.group(3), StandardCharsets.UTF_8);
            throw new IOException(progress + " has delivered under the name " + name
                    + ", and under another its records would take effect again. Give --source-prefix " + name
                    + ", after: hopmail allow " + prefix + " --source " + name);
        }
        throw new IOException(progress + " belongs to a bridge "
                + (sameCluster ? "with other templates" : "of another cluster")
                + ", and two that share it would each miss the other's records. Give this one its own " + option
                + ". If it replaces the other, stop that one and give --take-over " + found);
    }
}
