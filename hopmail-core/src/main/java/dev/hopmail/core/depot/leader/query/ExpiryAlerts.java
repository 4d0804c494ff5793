package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Alerts for certificates near their end. A district's were issued together, so its hosts share one alert. */
final class ExpiryAlerts {
    private static final String KIND = "certificate";
    private static final long NOTICE_SECONDS = Duration.ofDays(30).toSeconds();

    private ExpiryAlerts() {}

    static List<DepotStatus.Alert> of(GroupContext<DepotRecord> context, HostSessions hosts) {
        long horizon = context.env().micros() / 1_000_000 + NOTICE_SECONDS;
        List<DepotStatus.Alert> alerts = new ArrayList<>();
        if (context.env().certificateExpiry() < horizon) {
            alerts.add(alert(context.server(), context.env().certificateExpiry(), ""));
        }
        String first = "";
        long earliest = horizon;
        int count = 0;
        for (ClusterMap.Host host : context.topology().district(context.group())) {
            Uplinks.Uplink uplink = hosts.session(host.name()).uplink;
            if (uplink != null && uplink.certificateExpiry < horizon) {
                count++;
                if (uplink.certificateExpiry < earliest) {
                    earliest = uplink.certificateExpiry;
                    first = host.name();
                }
            }
        }
        if (count > 0) {
            alerts.add(alert(
                    first,
                    earliest,
                    count == 1 ? "" : ", and " + (count - 1) + " more in its district within 30 days"));
        }
        return alerts;
    }

    private static DepotStatus.Alert alert(String subject, long expiry, String others) {
        // A host may report any number.
        Instant end = Instant.ofEpochSecond(Math.max(0, expiry));
        return new DepotStatus.Alert(
                KIND,
                subject,
                "its certificate ends at " + end + others
                        + "; see hopmail credentials renew. If its authority ends then, have that renewed first");
    }
}
