package dev.hopmail.core.node;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * An operator's word that one of two sites goes on alone.
 *
 * @param number counts the era's failovers from 1. Two with one number were ordered at sites that knew nothing of each other
 * @param lastElsewhere the number of the last failover to the other site, or 0
 * @param proof a secret that only the roster's servers can work out, and that is published with the failover
 * @param rivalDigest of the proof that the other site's failover would have, so that a host or a client cannot make one up
 * @param rejoined whether the other site has been let back in since
 */
public record Failover(
        long era, long number, String site, long lastElsewhere, String proof, String rivalDigest, boolean rejoined) {
    private static final int DIGEST_BYTES = 16;

    public static String digestOf(String proof) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(proof.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest, 0, DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public Failover asRejoined() {
        return new Failover(era, number, site, lastElsewhere, proof, rivalDigest, true);
    }

    /** Whether that is the same failover, rejoined or not. */
    boolean sameAs(Failover other) {
        return number == other.number && site.equals(other.site);
    }

    /** Whether that one's secret shows another roster's key, as after a cluster has been founded afresh. */
    boolean isForeignTo(Failover other) {
        return number == other.number && !proof.equals(other.proof) && !isRivalledBy(other);
    }

    /** Whether that claim can only have come from a failover at the other site. */
    public boolean isRivalledBy(Failover claim) {
        return claim.era == era
                && claim.number == number
                && !claim.site.equals(site)
                && digestOf(claim.proof).equals(rivalDigest);
    }
}
