package dev.hopmail.core.lock;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The roster's word on what one host may send. Within an era nothing that it has freed needs a lock again, so an old one is
 * safe to act on.
 *
 * @param judgedIn the era in which the host last reported its losses, or 0. In a restored era it sends nothing before it has.
 * @param locked its devices that are locked
 * @param wholeHost whether all its devices are locked, but for those in {@code except}
 * @param freeShared the shared connectors that it has asked about and may use
 * @param withheld the ids of commands that a lock has counted, which stay withheld after it has ended
 * @param proof if it rests on one, only those local connectors are free
 */
public record Clearance(
        long era,
        long judgedIn,
        List<Restore> ancestry,
        List<String> locked,
        boolean wholeHost,
        List<String> except,
        List<String> freeShared,
        List<String> withheld,
        @Since(Claim.LEVEL) @Nullable Proof proof) {
    public boolean judged() {
        return judgedIn == era;
    }

    /** Under any spelling and connector, since the same device is behind one whatever its settings say now. */
    public boolean locks(String device) {
        return (!locked.isEmpty() && locked.stream().map(HoldScope::fold).anyMatch(HoldScope.fold(device)::equals))
                || (wholeHost && !except.contains(device));
    }

    public boolean allows(CommandNote command) {
        boolean connectorFree = command.shared()
                ? freeShared.contains(command.connector())
                : proof == null || proof.connectors().contains(command.connector());
        return judged() && !locks(command.device()) && connectorFree && !withheld.contains(command.id());
    }
}
