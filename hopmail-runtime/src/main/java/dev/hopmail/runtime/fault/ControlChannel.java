package dev.hopmail.runtime.fault;

import dev.hopmail.runtime.TestTools;
import dev.hopmail.runtime.cluster.ParentProcess;
import dev.hopmail.runtime.net.Halt;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The child's end of a {@link Puppet}. It takes orders from standard input, so only the process's parent can give
 * them, and it ends the process when that input closes.
 */
public final class ControlChannel implements TestTools.FaultSource {
    private static final int KILLED = 137;

    private final ParentProcess parent = new ParentProcess();
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final Faults faults = new Faults(parent::ready);
    private final Consumer<byte[]> tool;
    // Made on demand, since calling the system costs a small host memory.
    private @Nullable TcpSegments segments;

    public ControlChannel() {
        this(_ -> {
            throw new IllegalStateException("this process runs no test tool of its own");
        });
    }

    /** {@code tool} obeys what the parent gives to {@link Puppet#pass}. */
    public ControlChannel(Consumer<byte[]> tool) {
        this.tool = tool;
    }

    /** Returns once the parent's standing orders are in force. */
    @Override
    public Faults open() {
        faults.disk().trackRenames();
        parent.listen(line -> {
            Order order = ControlLines.decode(Order.class, line);
            if (order != null) {
                obey(order);
                report(new Report.Done(faults.socketBytes()));
            }
        });
        begun.join();
        return faults;
    }

    private void obey(Order order) {
        switch (order) {
            case Order.Begin _ -> begun.complete(null);
            case Order.Impair impair ->
                faults.impair(impair.id(), impair.impairment()).join();
            case Order.Heal heal -> faults.heal(heal.id()).join();
            case Order.SlowDisk slow -> faults.disk().delaySyncs(Duration.of(slow.delayMicros(), ChronoUnit.MICROS));
            case Order.SetClock clock -> faults.clocks().set(clock.skewMicros(), clock.driftPpb() / 1e9);
            case Order.Arm arm -> faults.trap().arm(arm, hop -> report(new Report.Trapped(arm.id(), hop)));
            case Order.Go _ -> faults.trap().go();
            case Order.ForTool passed -> tool.accept(passed.order());
            case Order.CountSegments _ -> {
                segments = segments == null ? new TcpSegments() : segments;
                report(new Report.Segments(segments.count()));
            }
            case Order.Count _ -> {}
            case Order.Reboot _ -> faults.disk().reboot();
            case Order.PowerCut _ -> {
                faults.disk().cutPower();
                Halt.orderly();
                Runtime.getRuntime().halt(KILLED);
            }
        }
    }

    private void report(Report report) {
        parent.tell(ControlLines.encode(Report.class, report));
    }
}
