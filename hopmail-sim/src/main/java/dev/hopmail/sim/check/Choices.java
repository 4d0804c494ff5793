package dev.hopmail.sim.check;

import dev.hopmail.api.Arrival;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The hosts that one agent may last have chosen, from what it and operators asked for. There can be several, since it
 * may be moved on from a host before it has had a turn there.
 */
final class Choices {
    private final Set<String> byOperators = new HashSet<>();
    private final Set<String> byItself = new HashSet<>();
    private String lastAsked = "";
    private boolean birthplaceUnknown;

    void operatorAsked(String host) {
        byOperators.add(host);
    }

    void inherit(Choices earlier) {
        byOperators.addAll(earlier.byOperators);
    }

    boolean ordered(String host) {
        return byOperators.contains(host);
    }

    void committed(Step.Deed deed) {
        if (deed instanceof Step.AskedToHop(String host)) {
            lastAsked = host;
            byItself.add(host);
        } else if (deed instanceof Step.Arrived(String host, long incarnation, Arrival.Cause cause)) {
            if (cause == Arrival.Cause.HOPPED || incarnation == 1) {
                byItself.retainAll(Set.of(lastAsked));
                byItself.add(host);
                birthplaceUnknown = false;
            } else if (cause == Arrival.Cause.CREATED) {
                birthplaceUnknown = true;
            }
        }
    }

    Predicate<String> now() {
        Set<String> hosts = new HashSet<>(byItself);
        hosts.addAll(byOperators);
        return birthplaceUnknown ? _ -> true : hosts::contains;
    }
}
