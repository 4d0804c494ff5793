package dev.hopmail.runtime.fault;

import dev.hopmail.core.node.Invariant;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * The child's end of a {@link Puppet}. It takes orders from standard input, so only the process's parent can give
 * them, and it ends the process when that input closes.
 */
public final class ControlChannel {
    private static final int KILLED = 137;

    private final PrintStream parent = System.out;
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final Faults faults;

    private ControlChannel(boolean testing) {
        faults = new Faults(testing, () -> report(new Report.Ready()));
        if (testing) {
            faults.disk().trackRenames();
        }
    }

    /** Takes over standard input and output, and returns once the parent's standing orders are in force. */
    public static Faults open() {
        return open(true);
    }

    /** Without {@code testing}, the child only says when it is ready, and ends with its parent. */
    public static Faults open(boolean testing) {
        ControlChannel channel = new ControlChannel(testing);
        System.setOut(System.err);
        Thread.ofPlatform().daemon().name("control").start(channel::listen);
        channel.begun.join();
        return channel.faults;
    }

    private void listen() {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                Order order = ControlLines.decode(Order.class, line);
                if (order != null) {
                    obey(order);
                    report(new Report.Done(faults.socketBytes()));
                }
            }
            System.err.println("stopping: a supervised process ends when its standard input closes");
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(ControlChannel.class).error("stopping: cannot follow the parent's orders", e);
        }
        Runtime.getRuntime().halt(1);
    }

    private void obey(Order order) {
        Invariant.check(
                faults.testing() || order instanceof Order.Begin || order instanceof Order.Count,
                "faults need a process that was started with --testing");
        switch (order) {
            case Order.Begin _ -> begun.complete(null);
            case Order.Impair impair ->
                faults.impair(impair.id(), impair.impairment()).join();
            case Order.Heal heal -> faults.heal(heal.id()).join();
            case Order.SlowDisk slow -> faults.disk().delaySyncs(Duration.of(slow.delayMicros(), ChronoUnit.MICROS));
            case Order.SetClock clock -> faults.clocks().set(clock.skewMicros(), clock.driftPpb() / 1e9);
            case Order.Arm arm -> faults.trap().arm(arm, hop -> report(new Report.Trapped(arm.id(), hop)));
            case Order.Go _ -> faults.trap().go();
            case Order.Count _ -> {}
            case Order.Reboot _ -> faults.disk().reboot();
            case Order.PowerCut _ -> {
                faults.disk().cutPower();
                Runtime.getRuntime().halt(KILLED);
            }
        }
    }

    private void report(Report report) {
        parent.writeBytes(ControlLines.encode(Report.class, report));
        parent.flush();
    }
}
