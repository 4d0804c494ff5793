package dev.hopmail.cli;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.files.PrivateFiles;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.verify.Verification;
import dev.hopmail.verify.check.Verdict;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.fault.Fault;
import dev.hopmail.verify.load.Target;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "verify", description = "Check each promise from outside, while hosts and servers fail under load.")
public final class VerifyCommand implements Callable<Integer> {
    /** The options for a cluster that this command does not start. */
    @SuppressWarnings("NullAway.Init")
    static final class Running {
        @Option(names = "--seeds", required = true, split = ",", paramLabel = "ADDRESS", description = "Its servers.")
        List<String> seeds;

        @Option(names = "--admin", required = true, paramLabel = "FOLDER", description = "Credentials of role admin.")
        Path admin;

        @Option(names = "--sender", required = true, paramLabel = "FOLDER", description = "Credentials of role send.")
        Path sender;

        @Option(names = "--reader", required = true, paramLabel = "FOLDER", description = "Credentials of role read.")
        Path reader;

        @Option(
                names = "--devices",
                required = true,
                paramLabel = "ADDRESS",
                description = "Where the devices listen, such as 0.0.0.0:7500.")
        String devices;
    }

    /** One run's result. */
    record Report(String run, boolean holds, List<Verdict> promises) {}

    @Mixin
    private final Output output = new Output();

    @ArgGroup(exclusive = false, heading = "To load a running cluster, and leave the faults to you:%n")
    private @Nullable Running running;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the faults. Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--duration", paramLabel = "TIME", description = "The least time under load. Default: 60s.")
    private Duration duration = Duration.ofSeconds(60);

    @Option(names = "--rate", paramLabel = "N", description = "Pipelined messages a second. Default: 200.")
    private int rate = 200;

    // It adds faults under overload and the return of goodput. It is off because the flood takes every core and crowds
    // out the usual load's rarer races, so run the check both ways. See journal/checking-overload.md.
    @Option(names = "--overload", description = "Flood the cluster while the faults last, and see goodput return.")
    private boolean overload;

    @Option(
            names = "--district-size",
            split = ",",
            paramLabel = "N",
            description = "One run for each, where 0 is the default layout. Default: 0,1.")
    private List<Integer> districtSizes = List.of(0, 1);

    @Option(
            names = "--group-size",
            paramLabel = "N",
            description = "Servers, and members of each group: 3 (default) to 6.")
    private int groupSize = 3;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Each is dealt at least once. Default: all of ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = List.of(Fault.values());

    @Option(
            names = "--keep",
            paramLabel = "FOLDER",
            description = "Keep the evidence and logs under this folder. By default only a failed run's are kept.")
    private @Nullable Path keep;

    @Option(
            names = "--upgrade-from",
            paramLabel = "FOLDER",
            description = "Begin on the release that is installed there, and upgrade among the faults.")
    private @Nullable Path previous;

    @Option(names = "--evidence", paramLabel = "FILE", description = "Run nothing, and judge an earlier run's file.")
    private @Nullable Path earlier;

    @Override
    public Integer call() throws IOException {
        if (earlier != null) {
            return report(earlier.toString(), Evidence.read(earlier)) ? 0 : 1;
        }
        if (rate < 1 || rate > 10_000 || !duration.isPositive()) {
            throw new IllegalArgumentException("--rate must be from 1 to 10000, and --duration more than 0s");
        }
        Verification verification = new Verification(seed, duration, rate, overload, output::progress);
        if (running != null) {
            Target target = target(running);
            InetSocketAddress devices = Addresses.parse(running.devices);
            InetSocketAddress resolved = new InetSocketAddress(devices.getHostString(), devices.getPort());
            return run("running cluster, seed " + seed, _ -> verification.against(target, resolved)) ? 0 : 1;
        }
        Quorums.checkSize(groupSize);
        boolean holds = true;
        for (int size : districtSizes) {
            holds &= run(
                    "--seed " + seed + " --district-size " + size + (groupSize == 3 ? "" : " --group-size " + groupSize)
                            + (previous == null ? "" : " --upgrade-from " + previous),
                    place -> verification.onThisMachine(place.resolve("cluster"), size, groupSize, faults, previous));
        }
        return holds ? 0 : 1;
    }

    private static Target target(Running running) {
        return new Target(
                running.seeds.stream()
                        .map(seed -> Names.checkAddress(seed.strip()))
                        .toList(),
                withRole(running.admin, Identity.Role.ADMIN),
                withRole(running.sender, Identity.Role.SEND),
                withRole(running.reader, Identity.Role.READ));
    }

    private static Path withRole(Path credentials, Identity.Role role) {
        Identity.Role has = Credentials.load(credentials).identity().role();
        if (has != role) {
            throw new IllegalArgumentException(credentials + " has the role " + has + ", and must have " + role);
        }
        return credentials;
    }

    private interface Gathering {
        Evidence in(Path place) throws IOException;
    }

    private boolean run(String name, Gathering gathering) throws IOException {
        Path place = keep == null
                ? Files.createTempDirectory("hopmail-verify-")
                : Files.createTempDirectory(Files.createDirectories(keep), "run-");
        output.progress("Run with " + name + ", in " + place);
        Evidence evidence = gathering.in(place);
        boolean holds = report(name, evidence);
        if (holds && keep == null) {
            PrivateFiles.deleteTree(place);
        } else {
            evidence.write(place.resolve("evidence.json"));
            output.progress("The evidence is in " + place);
        }
        return holds;
    }

    private boolean report(String name, Evidence evidence) {
        List<Verdict> verdicts = Verdict.of(evidence);
        boolean holds = verdicts.stream().allMatch(verdict -> verdict.result() == Verdict.Result.HOLDS);
        output.print(new Report(name, holds, verdicts), () -> {
            Table table = new Table("PROMISE", "RESULT", "OBSERVATIONS", "OF WHICH");
            for (Verdict verdict : verdicts) {
                table.row(
                        verdict.title(),
                        verdict.result() + (verdict.violations() > 0 ? " " + verdict.violations() + " times" : ""),
                        String.format(Locale.ROOT, "%,12d", verdict.observations()),
                        verdict.observed().entrySet().stream()
                                .map(kind -> kind.getValue() + " " + kind.getKey())
                                .collect(Collectors.joining(", ")));
            }
            table.print(output.out());
            verdicts.forEach(
                    verdict -> verdict.examples().forEach(example -> output.line(verdict.title() + ": " + example)));
            output.line((holds ? "Every promise holds: " : "FAILED: ") + name);
        });
        return holds;
    }
}
