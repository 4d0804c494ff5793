package dev.hopmail.gateway.metrics;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.gateway.status.Sample;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Members' statuses as metrics. They are built afresh for each scrape, because series come and go with leadership and
 * the histograms arrive already counted, and Micrometer's meters allow for neither.
 */
final class MemberMetrics {
    private static final double INFINITY = Double.POSITIVE_INFINITY;
    private static final double[] SECONDS = {
        0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, INFINITY
    };
    private static final double[] LEGS = {0, 1, 2, 3, 5, 7, 12, INFINITY};

    private final Map<Labels, Boolean> answered = new LinkedHashMap<>();
    private final Map<Labels, MemberStatus> members = new LinkedHashMap<>();
    private final Map<Labels, DepotStatus> depots = new LinkedHashMap<>();
    private final List<MetricSnapshot> metrics = new ArrayList<>();

    private MemberMetrics(OwnMembers own) {
        for (OwnMembers.Member member : own.members()) {
            Labels labels = labels(member.group());
            MemberStatus status = member.status();
            answered.put(labels, status != null);
            if (status != null) {
                members.put(labels, status);
                if (status.depot() != null) {
                    depots.put(labels, status.depot());
                }
            }
        }
    }

    static MetricSnapshots of(OwnMembers own) {
        MemberMetrics all = new MemberMetrics(own);
        all.flag(
                "ready",
                "Whether /readyz succeeds",
                Map.of(Labels.EMPTY, own),
                o -> o.obstacles().isEmpty());
        all.gauge(
                "certificate_expiry_timestamp_seconds",
                "When this server's certificate, or one of its issuers, runs out",
                Map.of(Labels.EMPTY, own),
                o -> (double) o.chainExpiry().getEpochSecond());
        all.addGroups(own);
        all.addMembers();
        all.addCounters();
        all.addDepots(own);
        all.addRoster();
        return new MetricSnapshots(all.metrics);
    }

    private static Labels labels(ClusterMap.Group group) {
        return Labels.of("group", String.valueOf(group.id()), "kind", Json.word(group.kind()));
    }

    /** Other servers name a group too, so that one whose members are all silent still has a series to alert on. */
    private void addGroups(OwnMembers own) {
        Map<Labels, Boolean> serving = new LinkedHashMap<>();
        for (ClusterMap.Group group : own.watched()) {
            MemberStatus member = members.get(labels(group));
            serving.put(
                    labels(group),
                    member != null
                            && member.leading()
                            && member.log().waitingFor().isEmpty());
        }
        flag("group_served", "Whether this server leads the group, and can commit", serving, served -> served);
    }

    private void addMembers() {
        flag("member_up", "Whether the member answered", answered, up -> up);
        flag("member_leading", "Whether the member leads its group", members, MemberStatus::leading);
        flag(
                "member_verified",
                "Whether the member counts toward a majority",
                members,
                m -> m.log().verified());
        flag(
                "member_halted",
                "Whether the member's group has lost commits, and waits for a restore",
                members,
                m -> !m.log().halt().isEmpty());
        gauge("member_term", "The member's election term", members, m ->
                (double) m.log().term());
        gauge("member_applied_index", "The last entry applied", members, m ->
                (double) m.log().appliedIndex());
        Map<Labels, MemberStatus> leaders = new LinkedHashMap<>(members);
        leaders.values().removeIf(member -> !member.leading());
        gauge("agents", "Agents resident in a depot, or names known to a home", leaders, m -> (double) m.agents());
    }

    private void addCounters() {
        Map<String, CounterSnapshot.Builder> byName = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            var metric = byName.computeIfAbsent(
                    counter.metric(),
                    name -> CounterSnapshot.builder().name("hopmail_" + name).help(counter.help()));
            members.forEach((labels, member) -> metric.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(counter.outcome().isEmpty() ? labels : labels.add("outcome", counter.outcome()))
                    .value((double) member.counters().getOrDefault(counter.name(), 0L))
                    .build()));
        }
        byName.values().forEach(metric -> metrics.add(metric.build()));
    }

    private void addDepots(OwnMembers own) {
        gauge("mailbox_messages", "Messages saved and not yet handled", depots, d -> (double) d.mailbox());
        gauge("outbox_messages", "Messages sent and not yet known to be saved", depots, d -> (double) d.outbox());
        gauge("backlog_bytes", "The size of all mailboxes and outboxes", depots, d ->
                (double) d.backlog().bytes());
        gauge("backlog_age_seconds", "The age of the oldest waiting message", depots, d ->
                (double) d.backlog().ageSeconds());
        gauge(
                "backlog_time_left_seconds",
                "At this rate, until the disk's quota makes producers wait, or +Inf",
                depots,
                d -> d.backlog().secondsLeft() == BacklogStatus.NEVER
                        ? INFINITY
                        : (double) d.backlog().secondsLeft());
        gauge("unfinished_effects", "Effects without an outcome", depots, d -> (double) d.effects());
        gauge("lanes", "Senders that mailboxes remember", depots, d -> (double) d.lanes());
        gauge("pointers", "Forwarding pointers", depots, d -> (double) d.pointers());
        gauge("parcels", "Agents that have left and are not known to have landed", depots, d -> (double) d.parcels());
        Map<Labels, Long> hosts = new LinkedHashMap<>();
        Map<Labels, Long> alerts = new LinkedHashMap<>();
        depots.forEach((labels, depot) -> {
            long up = depot.hosts().stream().filter(DepotStatus.HostStatus::up).count();
            hosts.put(labels.add("state", "up"), up);
            hosts.put(labels.add("state", "down"), depot.hosts().size() - up);
            depot.alerts().stream()
                    .collect(Collectors.groupingBy(DepotStatus.Alert::kind, TreeMap::new, Collectors.counting()))
                    .forEach((kind, count) -> alerts.put(labels.add("cause", kind), count));
        });
        for (OwnMembers.Member member : own.members()) {
            MemberStatus status = member.status();
            if (own.map() != null
                    && member.group().kind() == ClusterMap.Kind.DEPOT
                    && status != null
                    && status.depot() == null
                    && status.log().leader().isEmpty()) {
                hosts.put(
                        labels(member.group()).add("state", "unknown"),
                        own.map().hosts().stream()
                                .filter(host -> host.depot() == member.group().id())
                                .count());
            }
        }
        gauge(
                "hosts",
                "Hosts of the district. Each member of a depot without a leader calls them unknown",
                hosts,
                Long::doubleValue);
        gauge("alerts", "Agents and hosts that need an operator", alerts, Long::doubleValue);
        addHistograms();
    }

    private void addRoster() {
        Map<Labels, ServerAnswer.RosterStatus> rosters = new LinkedHashMap<>();
        members.forEach((labels, member) -> {
            if (member.roster() != null) {
                rosters.put(labels, member.roster());
            }
        });
        gauge(
                "device_locks",
                "Devices, hosts and shared connectors that a restore has locked",
                rosters,
                ServerAnswer.RosterStatus::locks);
        gauge(
                "unreported_hosts",
                "Hosts that have not said what they sent after the restored backup",
                rosters,
                ServerAnswer.RosterStatus::unreportedHosts);
        Map<Labels, ServerAnswer.BackupAge> backups = new LinkedHashMap<>();
        rosters.forEach((labels, roster) ->
                backups.put(labels, Objects.requireNonNullElse(roster.backup(), new ServerAnswer.BackupAge(-1, 0))));
        gauge("backup_age_seconds", "The age of the newest cut of any backup, or -1", backups, age ->
                (double) age.seconds());
        gauge("backup_alert_age_seconds", "The age at which it is too old, or 0", backups, age ->
                (double) age.alertAfterSeconds());
    }

    private void addHistograms() {
        var latency = HistogramSnapshot.builder()
                .name("hopmail_message_latency_seconds")
                .help("Time from a message's sending to its turn's commit");
        var legs = HistogramSnapshot.builder()
                .name("hopmail_message_legs")
                .help("Legs that a message travelled between depots and homes");
        depots.forEach((labels, depot) -> {
            Buckets bySeconds = new Buckets(SECONDS);
            for (var bucket : Sample.latency(depot).recordedValues()) {
                bySeconds.add(bucket.getValueIteratedTo() / 1e6, bucket.getCountAtValueIteratedTo());
            }
            latency.dataPoint(bySeconds.toPoint(labels));
            Buckets byLegs = new Buckets(LEGS);
            for (int count = 0; count < depot.legs().size(); count++) {
                byLegs.add(count, depot.legs().get(count));
            }
            legs.dataPoint(byLegs.toPoint(labels));
        });
        metrics.add(latency.build());
        metrics.add(legs.build());
    }

    private <T> void flag(String name, String help, Map<Labels, T> sources, Predicate<T> read) {
        gauge(name, help, sources, source -> read.test(source) ? 1 : 0);
    }

    private <T> void gauge(String name, String help, Map<Labels, T> sources, ToDoubleFunction<T> read) {
        var metric = GaugeSnapshot.builder().name("hopmail_" + name).help(help);
        sources.forEach((labels, source) -> metric.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(read.applyAsDouble(source))
                .build()));
        metrics.add(metric.build());
    }

    private static final class Buckets {
        private final double[] bounds;
        private final long[] counts;
        private double sum;

        Buckets(double[] bounds) {
            this.bounds = bounds;
            this.counts = new long[bounds.length];
        }

        void add(double value, long count) {
            int bucket = 0;
            while (value > bounds[bucket]) {
                bucket++;
            }
            counts[bucket] += count;
            sum += value * (double) count;
        }

        HistogramDataPointSnapshot toPoint(Labels labels) {
            return HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(sum)
                    .build();
        }
    }
}
