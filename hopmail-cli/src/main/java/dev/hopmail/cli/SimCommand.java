package dev.hopmail.cli;

import dev.hopmail.core.cluster.Layout;
import dev.hopmail.sim.FleetRun;
import dev.hopmail.sim.Report;
import dev.hopmail.sim.Seeds;
import dev.hopmail.sim.Simulation;
import dev.hopmail.sim.Tally;
import dev.hopmail.sim.TwoSitesSimulation;
import dev.hopmail.sim.register.RegisterSimulation;
import dev.hopmail.sim.source.SourceSimulation;
import dev.hopmail.sim.station.StationSimulation;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the simulator. */
@Command(name = "sim", description = "Check the promises in simulated clusters under seeded faults.")
final class SimCommand implements Callable<Integer> {
    private static final int PROGRESS_EVERY = 1_000;

    private record Summary(long seeds, long simulatedSeconds, List<String> failures, Map<String, Tally.Reach> paths) {}

    @Mixin
    private Output output = new Output();

    @Option(names = "--seeds", paramLabel = "A-B", description = "One seed or a range. Default: 1-100.")
    private String range = "1-100";

    @Option(names = "--threads", paramLabel = "N", description = "Seeds to run at once. Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Print every frame, fault and committed turn of one seed.")
    private boolean trace;

    @Option(names = "--paths", description = "Print how often each rare path was reached.")
    private boolean paths;

    @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many. Default: 10.")
    private int maxFailures = 10;

    @Option(names = "--sources", description = "Instead, have bridges and a connector replay logs.")
    private boolean sources;

    @Option(names = "--stations", description = "Instead, have a station repeat events to failing spools.")
    private boolean stations;

    @Option(
            names = "--devices",
            description = "Instead, move devices and remove hosts under holds and unknown outcomes.")
    private boolean devices;

    @Option(names = "--two-sites", description = "Instead, lose one of two sites, fail over and rejoin.")
    private boolean twoSites;

    @Option(names = "--hosts", paramLabel = "N", description = "Instead, count frames and links in a fleet this large.")
    private @Nullable Integer hosts;

    @Option(names = "--agents-per-host", paramLabel = "N", description = "With --hosts. Default: 2.")
    private int agentsPerHost = 2;

    @Option(names = "--district-size", paramLabel = "N", description = "With --hosts. Default: 250.")
    private int districtSize = Layout.DISTRICT_HOSTS;

    @Override
    public Integer call() {
        // Simulated nodes warn of every fault that they are given, which would bury the verdict.
        System.setProperty("hopmail.log", "off");
        Seeds seeds = Seeds.parse(range);
        if (hosts != null) {
            show(FleetRun.run(hosts, agentsPerHost, districtSize, seeds.first()));
            return 0;
        }
        if (threads < 1) {
            throw new IllegalArgumentException("--threads must be at least 1, not " + threads);
        }
        if (trace && (seeds.count() > 1 || output.json())) {
            throw new IllegalArgumentException("--trace needs a single seed, such as --seeds 7, and no --json");
        }
        Tally tally = new Tally();
        seeds.run(threads, this::simulate, report -> {
            tally.add(report);
            if (!output.json() && (!report.passed() || seeds.count() == 1)) {
                output.out().println(report.describe());
            }
            if (tally.seeds() % PROGRESS_EVERY == 0) {
                output.progress(tally.seeds() + " of " + seeds.count() + " seeds");
            }
            return tally.failures().size() < maxFailures;
        });
        show(tally);
        return tally.failures().isEmpty() ? 0 : 1;
    }

    private Report simulate(long seed) {
        if (sources) {
            SourceSimulation replay = new SourceSimulation(seed);
            return (trace ? replay.tracing(output.out()::println) : replay).run();
        }
        if (stations) {
            StationSimulation station = new StationSimulation(seed);
            return (trace ? station.tracing(output.out()::println) : station).run();
        }
        if (devices) {
            RegisterSimulation register = new RegisterSimulation(seed);
            return (trace ? register.tracing(output.out()::println) : register).run();
        }
        if (twoSites) {
            TwoSitesSimulation sites = new TwoSitesSimulation(seed);
            return (trace ? sites.tracing(output.out()::println) : sites).run();
        }
        Simulation simulation = new Simulation(seed);
        return (trace ? simulation.tracing(output.out()::println) : simulation).run();
    }

    private void show(Tally tally) {
        List<String> failures = tally.failures().stream().map(Report::describe).toList();
        output.print(new Summary(tally.seeds(), tally.simulatedSeconds(), failures, tally.paths()), () -> {
            if (paths) {
                Table table = new Table("PATH", "SEEDS", "TIMES");
                tally.paths().forEach((path, reach) -> table.row(path, reach.seeds(), reach.times()));
                table.print(output.out());
            }
            output.line((tally.seeds() - failures.size()) + " passed, " + failures.size() + " failed, in "
                    + tally.simulatedSeconds() + " simulated seconds");
        });
    }

    private void show(FleetRun.Figures fleet) {
        output.print(fleet, () -> {
            output.line(fleet.hosts() + " hosts, " + fleet.agents() + " agents, " + fleet.servers() + " servers, "
                    + fleet.groups() + " groups; every check passed");
            new Table("FOR EACH HOST AND SIMULATED SECOND", "")
                    .row("messages applied", rate(fleet.messagesPerHost()))
                    .row("frames on its links", rate(fleet.framesPerHost()))
                    .row("bytes on its links", rate(fleet.bytesPerHost()))
                    .row("frames between servers", rate(fleet.serverFramesPerHost()))
                    .row("and leaders' announcements", rate(fleet.announcementsPerHost()))
                    .print(output.out());
            output.line("most links: " + fleet.mostLinksOfAHost() + " on a host, " + fleet.mostLinksOfAServer()
                    + " on a server");
        });
    }

    private static String rate(double value) {
        return String.format(Locale.ROOT, "%.1f", value);
    }
}
