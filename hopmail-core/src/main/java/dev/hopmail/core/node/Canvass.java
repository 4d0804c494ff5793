package dev.hopmail.core.node;

import dev.hopmail.core.codec.Since;

/**
 * One site's question to the hosts, before it fails over.
 *
 * @param round tells its answers from those of an earlier canvass
 * @param binding false if it only asks what they would say, so that an attempt that must fall short binds nobody
 * @param digest of the proof that its failover would have
 * @param rivalDigest as in a {@link Failover}. The two digests name the cluster's founding, the failover's number and its site
 */
@Since(9)
public record Canvass(long round, boolean binding, String digest, String rivalDigest) {
    public static final Canvass NONE = new Canvass(0, false, "", "");

    public static Canvass of(Failover failover, long round, boolean binding) {
        return new Canvass(round, binding, Failover.digestOf(failover.proof()), failover.rivalDigest());
    }
}
