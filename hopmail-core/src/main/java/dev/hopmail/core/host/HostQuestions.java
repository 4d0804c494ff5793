package dev.hopmail.core.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The lists of hosts that one turn has asked for. Each stays the same to the end of the turn. */
final class HostQuestions {
    private static final String AWAITED = "its host has fetched a list of hosts";

    private final FleetView fleet;
    private final Map<HostFilter, RosterAnswer.@Nullable Found> asked = new LinkedHashMap<>();
    private boolean unanswered;

    HostQuestions(FleetView fleet) {
        this.fleet = fleet;
    }

    List<String> hosts(HostFilter filter) {
        return ask(filter).hosts();
    }

    Optional<String> hostOf(String device) {
        RosterAnswer.Found found = ask(HostFilter.all().withDevice(device));
        String assigned = found.assigned();
        // Only the assigned host's own silence lets another's report count: the device may have been rewired.
        if (!found.hosts().isEmpty() && !found.hosts().contains(assigned)) {
            throw new IllegalStateException("the device " + device + " is reported by " + Names.summary(found.hosts())
                    + (assigned.isEmpty()
                            ? ", and assigned to no host; run: hopmail devices assign HOST "
                            : ", and not by " + assigned + ", which it is assigned to; mend their settings, or run:"
                                    + " hopmail devices assign --move HOST ")
                    + device);
        }
        return Optional.of(assigned).filter(host -> !host.isEmpty());
    }

    private RosterAnswer.Found ask(HostFilter filter) {
        if (!asked.containsKey(filter)) {
            TurnLimits.require(asked.size() < Limits.HOST_FILTERS, "a turn's lists of hosts", Limits.HOST_FILTERS);
            asked.put(filter, fleet.hosts(filter));
        }
        RosterAnswer.Found hosts = asked.get(filter);
        if (hosts == null) {
            unanswered = true;
            throw new Abandonment(AWAITED);
        }
        return hosts;
    }

    /** A handler that caught the error has gone on without its answer, and must not count either. */
    void checkAnswered() {
        if (unanswered) {
            throw new Abandonment(AWAITED);
        }
    }

    /** All that was asked if any of it has to be fetched, and otherwise nothing. */
    Collection<HostFilter> awaited() {
        return unanswered ? List.copyOf(asked.keySet()) : List.of();
    }
}
