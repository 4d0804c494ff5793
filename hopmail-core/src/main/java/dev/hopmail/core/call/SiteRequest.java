package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.Right;

/** The steps of a failover between two sites, and of its end. A supervisor takes them, and needs no quorum. */
public sealed interface SiteRequest extends Request {
    @Override
    default Right right() {
        return Right.RECOVER;
    }

    /** Answered with a {@link SiteAnswer.Report}. */
    @Tag(94)
    @Since(8)
    record Survey() implements SiteRequest {}

    /** Of a server of the roster. Answered with the {@link SiteAnswer.Proofs} for the failover of that number. */
    @Tag(95)
    @Since(8)
    record Prove(long number, String site, String otherSite) implements SiteRequest {}

    /** Has a server put that to its hosts for a few seconds. Answered with a {@link SiteAnswer.HostsSaid}. */
    @Tag(99)
    @Since(9)
    record AskHosts(Canvass canvass) implements SiteRequest {}

    /** Begins or ends a failover. One server that takes it tells all the others. */
    @Tag(96)
    @Since(8)
    record Order(Failover failover) implements SiteRequest {}
}
