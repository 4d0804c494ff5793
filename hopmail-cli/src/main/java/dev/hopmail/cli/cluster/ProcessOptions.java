package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.HeapTrimmer;
import dev.hopmail.runtime.HeapWarmer;
import dev.hopmail.runtime.TestTools;
import dev.hopmail.runtime.cluster.ParentProcess;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.ProcessHooks;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.OwnRenewal;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code hopmail server} and {@code hopmail host} share. */
final class ProcessOptions {
    // With 0, every handler would time out, every host would fail, or no agent could be sent.
    private static final List<String> NEVER_ZERO =
            List.of("gatherPackets", "handlerMillis", "hostSilenceMillis", "pieceBytes");

    @Parameters(index = "0", paramLabel = "NAME", description = "Its name in the cluster.")
    String name = "";

    @Mixin
    final FolderOption folder = new FolderOption();

    @Option(
            names = "--credentials",
            paramLabel = "FOLDER",
            description = "Default: credentials/NAME in the cluster's folder.")
    private @Nullable Path credentials;

    @Option(
            names = "--tuning",
            paramLabel = "KEY=VALUE",
            description =
                    "Changes a timeout or a size, such as hostSilenceMillis=3000. A host takes only handlerMillis, and its servers need the same.")
    private Map<String, Integer> tuning = Map.of();

    @Option(names = "--supervised", hidden = true, description = "Reports to the parent process, and ends with it.")
    private boolean supervised;

    private boolean testing;

    @Option(names = "--testing", hidden = true, description = "As --supervised, and also takes faults from the parent.")
    void testing(boolean on) {
        testing = on;
        if (on) {
            TestTools.load();
        }
    }

    /** The process's place on the network, under the identity that its name and role call for. */
    Network network(Identity.Role role) {
        Path path = credentials != null ? credentials : folder.folder().credentials(name);
        String kind = role.name().toLowerCase(Locale.ROOT);
        if (!Files.isDirectory(path)) {
            throw new IllegalArgumentException("there are no credentials for " + kind + " " + name + " in " + path
                    + "; check the name and --dir, or use \"hopmail join\"");
        }
        OwnRenewal.finishInterrupted(path);
        Credentials own = Credentials.load(path);
        if (!own.identity().equals(new Identity(role, name))) {
            throw new IllegalArgumentException("the credentials in " + path + " are those of "
                    + own.identity().role().name().toLowerCase(Locale.ROOT) + " "
                    + own.identity().name() + ", not of " + kind + " " + name);
        }
        if (testing) {
            return new Network(own, TestTools.openFaults());
        }
        return new Network(own, supervised ? ParentProcess.supervised() : ProcessHooks.none());
    }

    Tuning hostTuning() {
        Tuning checked = tuning();
        for (String key : tuning.keySet()) {
            if (!Tuning.hostsRead(key)) {
                throw new IllegalArgumentException(
                        "a host's --tuning takes only handlerMillis; give " + key + " to the servers");
            }
        }
        return checked;
    }

    Tuning tuning() {
        if (tuning.isEmpty()) {
            return Tuning.DEFAULT;
        }
        RecordComponent[] parts = Tuning.class.getRecordComponents();
        List<String> keys = Arrays.stream(parts).map(RecordComponent::getName).toList();
        tuning.forEach((key, value) -> {
            if (!keys.contains(key) || value < 0) {
                throw new IllegalArgumentException("--tuning takes a number from 0 up for any of "
                        + String.join(", ", keys) + ", not " + key + "=" + value);
            }
            if (value == 0 && NEVER_ZERO.contains(key)) {
                throw new IllegalArgumentException("--tuning " + key + " must be at least 1; 0 does not turn it off");
            }
            if (key.equals("gatherMillis") && value > Tuning.MOST_GATHER_MILLIS) {
                throw new IllegalArgumentException(
                        "--tuning gatherMillis must be at most " + Tuning.MOST_GATHER_MILLIS + ", not " + value);
            }
        });
        try {
            Object[] values = new Object[parts.length];
            for (int i = 0; i < parts.length; i++) {
                values[i] = tuning.containsKey(keys.get(i))
                        ? Objects.requireNonNull(tuning.get(keys.get(i)))
                        : Objects.requireNonNull(parts[i].getAccessor().invoke(Tuning.DEFAULT));
            }
            return (Tuning) Tuning.class.getConstructors()[0].newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot build a Tuning", e);
        }
    }

    /** Blocks until the process is ended from outside. */
    static int serveForever() throws InterruptedException {
        HeapWarmer.start();
        HeapTrimmer.start();
        new CountDownLatch(1).await();
        return 0;
    }
}
