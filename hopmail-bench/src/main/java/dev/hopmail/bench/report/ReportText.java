package dev.hopmail.bench.report;

import dev.hopmail.bench.report.BenchReport.Latency;
import dev.hopmail.bench.watch.Gauges;
import dev.hopmail.bench.workload.Units;
import dev.hopmail.core.call.Counter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A report for people. */
public final class ReportText {
    private final StringBuilder text = new StringBuilder();

    private ReportText() {}

    public static String of(BenchReport report) {
        ReportText out = new ReportText();
        out.setup(report);
        BenchReport.Results results = report.results();
        if (results != null) {
            out.load(results);
            out.latencies(results);
            out.resources(results, report.deployment());
            out.events(results);
            out.verdicts(results);
        }
        out.line("");
        report.problems().forEach(problem -> out.line("PROBLEM " + problem));
        out.line(
                switch (report.status()) {
                    case 0 -> "PASSED: all checks and bounds hold.";
                    case 1 -> "FAILED: a check or a bound does not hold.";
                    default -> "INCOMPLETE: the run could not do all that its file describes.";
                });
        return out.text.toString();
    }

    /** Three significant digits, or a whole number if it has more. */
    public static String number(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "none" : "never";
        }
        return Math.abs(value) >= 100
                ? String.format(Locale.ROOT, "%,.0f", value)
                : BigDecimal.valueOf(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    private static String count(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    private void line(String line) {
        text.append(line).append('\n');
    }

    private void item(String label, String value) {
        line(String.format(Locale.ROOT, "%-11s %s", label, value));
    }

    private void setup(BenchReport report) {
        BenchReport.Setup setup = report.deployment();
        line("");
        item(
                "Deployment",
                count(setup.agents()) + " agents, " + count(setup.hosts()) + " hosts ("
                        + (setup.choices().hostsShare()
                                ? "sharing processes, up to " + setup.choices().hostsPerProcess() + " in each"
                                : setup.hostProfile() + " JVMs")
                        + "), "
                        + setup.servers() + " servers"
                        + (setup.homeServers() == 0 ? "" : " (" + setup.homeServers() + " only for homes)") + ", "
                        + setup.depots() + " depots, " + setup.homes() + " homes; "
                        + (setup.machines() == 1
                                ? "one machine of " + setup.coresOfCoordinator() + " cores"
                                : setup.machines() + " machines")
                        + "; seed " + report.seed());
        item("Durability", setup.durability());
    }

    private void load(BenchReport.Results results) {
        BenchReport.Messages messages = results.messages();
        BenchReport.Hops hops = results.hops();
        item(
                "Messages",
                number(messages.duePerSecond()) + "/s due, " + number(messages.achievedPerSecond()) + "/s achieved, "
                        + count(messages.checked()) + " checked, " + count(messages.refusals()) + " refusals"
                        + (messages.externalRefusals().isEmpty()
                                ? ""
                                : "; external attempts refused: " + messages.externalRefusals()));
        goodput(results.goodput());
        strain(results.strain());
        item(
                "Hops",
                number(hops.duePerSecond()) + "/s due, " + number(hops.achievedPerSecond()) + "/s achieved, "
                        + count(hops.skipped()) + " skipped; share that moved a mailbox: "
                        + number(hops.shareBetweenDepots()));
        item(
                "Finding",
                number(messages.pointersPerMessage()) + " pointers a message, " + counter(results, Counter.HOME_WRITES)
                        + " home writes, " + counter(results, Counter.HOME_LOOKUPS) + " home lookups");
        item(
                "Lookups",
                counter(results, Counter.MAIL_LOOKUPS) + " for mail, " + counter(results, Counter.SWEEP_LOOKUPS)
                        + " for sweeps, " + counter(results, Counter.PROBE_LOOKUPS) + " for probes, "
                        + counter(results, Counter.CALL_LOOKUPS) + " for clients' calls, "
                        + counter(results, Counter.OTHER_LOOKUPS) + " others");
        item("Legs", legs(results.legs()));
        item(
                "Recoveries",
                counter(results, Counter.HOSTS_FAILED) + " hosts declared down, "
                        + counter(results, Counter.AGENTS_RECOVERED) + " agents moved off them");
        item(
                "Breaker",
                count(messages.breakerOperations()) + " operations, " + count(messages.breakerRepeats())
                        + " repeats ignored, " + count(messages.breakerFenced()) + " commands fenced");
    }

    private void goodput(Goodput goodput) {
        item(
                "Goodput",
                "best five seconds " + number(goodput.peak()) + "/s; deepest backlog " + count(goodput.deepestBacklog())
                        + " messages");
        phase("overloaded", goodput.overloaded(), goodput.peak());
        phase("draining", goodput.draining(), goodput.peak());
    }

    private void phase(String name, Goodput.Phase phase, double peak) {
        if (phase.seconds() > 0) {
            item(
                    "",
                    name + " for " + count(phase.seconds()) + " s: " + number(phase.mean()) + "/s, "
                            + number(100 * phase.mean() / peak) + "% of the best; worst five seconds "
                            + number(phase.worst()) + "/s");
        }
    }

    private void strain(BenchReport.Strain strain) {
        item(
                "Strain",
                "for each message " + number(strain.repeatsPerMessage()) + " repeats, "
                        + number(strain.refusalsPerMessage()) + " refusals, " + number(strain.lookupsPerMessage())
                        + " home lookups; " + count(strain.elections()) + " elections, "
                        + count(strain.hostsDeclaredDown()) + " hosts declared down, " + count(strain.linksCut())
                        + " links cut");
    }

    private static String counter(BenchReport.Results results, Counter counter) {
        return count(results.counters().getOrDefault(Units.word(counter), 0L));
    }

    private static String legs(List<Long> legs) {
        long total = legs.stream().mapToLong(Long::longValue).sum();
        int p99 = 0;
        for (long seen = 0; p99 < legs.size() - 1 && (seen + legs.get(p99)) * 100 < total * 99; p99++) {
            seen += legs.get(p99);
        }
        return total == 0
                ? "none"
                : "p99 " + p99 + ", most " + (legs.size() - 1) + "; messages by legs "
                        + IntStream.range(0, legs.size())
                                .mapToObj(i -> i + ": " + count(legs.get(i)))
                                .collect(Collectors.joining(", "));
    }

    private void latencies(BenchReport.Results results) {
        line("");
        row("Latency, ms", "count", "p50", "p99", "p99.9", "max");
        row("all messages", results.latency());
        results.streams().forEach((name, latency) -> row("  " + name, latency));
        row("breaker", results.breakerLatency());
        row("hop", results.hops().time());
        row("locate", results.locateLatency());
        line("");
        results.spans().forEach(this::span);
        line("");
    }

    private void span(BenchReport.Span span) {
        item(
                "Window",
                span.scope() + ": " + percentiles(span.latency()) + "; worst district's p99 "
                        + number(span.worstDistrict().p99()) + " ms (depot " + span.worstDepot() + "); longest wait "
                        + number(span.latency().max())
                        + (Double.isFinite(span.latency().max()) ? " ms" : ""));
        if (span.roundTrip().count() > 0) {
            item(
                    "",
                    "the network's floor, four bare round trips: " + percentiles(span.floor()) + "; one of "
                            + count(span.roundTrip().count()) + ": " + percentiles(span.roundTrip()));
        }
        span.stages().forEach(this::breakdown);
    }

    private void breakdown(BenchReport.Breakdown breakdown) {
        if (breakdown.millis().values().stream().allMatch(Double::isFinite)) {
            item(
                    "",
                    "p" + number(breakdown.fromPercent()) + " to p" + number(breakdown.toPercent()) + ", mean ms: "
                            + breakdown.millis().entrySet().stream()
                                    .map(stage -> stage.getKey().words() + " " + number(stage.getValue()))
                                    .collect(Collectors.joining(", ")));
        }
    }

    private static String percentiles(Latency latency) {
        return "p50 " + number(latency.p50()) + ", p99 " + number(latency.p99()) + ", p99.9 " + number(latency.p999())
                + " ms";
    }

    private void row(String name, Latency latency) {
        row(
                name,
                count(latency.count()),
                number(latency.p50()),
                number(latency.p99()),
                number(latency.p999()),
                number(latency.max()));
    }

    private void row(String name, String count, String p50, String p99, String p999, String max) {
        line(String.format(Locale.ROOT, "%-20s %12s %8s %8s %8s %8s", name, count, p50, p99, p999, max));
    }

    private void resources(BenchReport.Results results, BenchReport.Setup setup) {
        Gauges.Use use = results.resources().use();
        double hosts = setup.hosts();
        item(
                "Cores",
                "servers " + number(use.serverCores()) + ", hosts " + number(use.hostCores()) + ", bench "
                        + number(use.benchCores()) + "; "
                        + number(results.resources().messagesPerCoreSecond())
                        + " messages a core-second; busiest machine " + use.busiestMachinePercent() + "%");
        item(
                "Servers",
                "for each message " + number(results.resources().serverMicrosPerMessage()) + " us of CPU and "
                        + number(results.resources().serverSegmentsPerMessage()) + " TCP segments, in and out");
        item(
                "Each host",
                "with its share of servers: " + number((use.serverCores() + use.hostCores()) / hosts) + " cores, "
                        + number(use.residentBytes() / hosts / (1 << 20)) + " MiB, " + number(use.mbit() / hosts)
                        + " Mbit/s; alone: "
                        + number(use.hostCores() / hosts) + " cores, "
                        + number(use.hostResidentBytes() / hosts / (1 << 20)) + " MiB"
                        + (setup.choices().hostsShare() ? ". Hosts shared processes, so a real one takes more" : ""));
        item(
                "Clocks",
                setup.machines() == 1
                        ? "one clock, so no error"
                        : "corrected by up to " + number(results.clocks().widestOffsetMillis()) + " ms, each to within "
                                + number(results.clocks().errorMillis()) + " ms of the coordinator's");
        item(
                "Phases",
                results.phaseSeconds().entrySet().stream()
                        .map(phase -> phase.getKey() + " " + number(phase.getValue()) + " s")
                        .collect(Collectors.joining(", ")));
    }

    private void events(BenchReport.Results results) {
        if (!results.events().isEmpty()) {
            line("");
        }
        for (BenchReport.Happening event : results.events()) {
            StringBuilder about = new StringBuilder(
                    event.event() + ": " + event.hit() + "; " + count(event.agentsHit()) + " agents hit");
            if (event.recovery().count() > 0) {
                about.append("; recovered in ")
                        .append(number(event.recovery().max()))
                        .append(" ms");
            }
            if (event.locateBefore() != null && event.locateDuring() != null) {
                about.append("; ")
                        .append(count(event.drain().count()))
                        .append(" left in ")
                        .append(number(event.drain().max()))
                        .append(" ms; locate p99 ")
                        .append(number(event.locateBefore().p99()))
                        .append(" ms before, ")
                        .append(number(event.locateDuring().p99()))
                        .append(" ms during");
            }
            item(
                    String.format(
                            Locale.ROOT, "At %.2f s", Double.isFinite(event.landed()) ? event.landed() : event.start()),
                    about.toString());
        }
    }

    private void verdicts(BenchReport.Results results) {
        line("");
        for (BenchReport.Check check : results.checks()) {
            line(mark(check.holds()) + "check " + check.number() + ": " + check.promise());
            check.violations().forEach((what, count) -> line("       " + count(count) + " " + what));
        }
        results.examples().forEach(example -> line("       " + example));
        for (BenchReport.Verdict bound : results.bounds()) {
            String unit = bound.unit().isEmpty() ? "" : " " + bound.unit();
            line(mark(bound.holds()) + bound.key() + " (" + bound.scope() + "): " + number(bound.measured())
                    + (Double.isFinite(bound.measured()) ? unit : "") + ", bound " + number(bound.limit()) + unit);
        }
    }

    private static String mark(boolean holds) {
        return holds ? "ok   " : "FAIL ";
    }
}
