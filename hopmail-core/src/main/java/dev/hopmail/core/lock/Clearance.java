package dev.hopmail.core.lock;

import dev.hopmail.core.cluster.Restore;
import java.util.List;

/**
 * The roster's word on what one host may send. Within an era it only ever widens, so an old one is safe to act on.
 *
 * @param judgedIn the era in which the host last reported its losses, or 0. In a restored era it sends nothing before it has.
 * @param locked its devices that are locked
 * @param wholeHost whether all its devices are locked, but for those in {@code except}
 * @param freeShared the shared connectors that it has asked about and may use
 * @param withheld the ids of commands that a lock has counted, which stay withheld after it has ended
 */
public record Clearance(
        long era,
        long judgedIn,
        List<Restore> ancestry,
        List<String> locked,
        boolean wholeHost,
        List<String> except,
        List<String> freeShared,
        List<String> withheld) {
    public boolean judged() {
        return judgedIn == era;
    }

    public boolean allows(CommandNote command) {
        if (!judged() || withheld.contains(command.id())) {
            return false;
        }
        return command.shared()
                ? freeShared.contains(command.connector())
                : !locked.contains(command.device()) && (!wholeHost || except.contains(command.device()));
    }
}
