package dev.hopmail.runtime.operate;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.log.ProcessLog;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's own drain as it is shut down, and the end of that drain when it starts again. */
public final class ShutdownDrain {
    private static final Logger LOG = LoggerFactory.getLogger(ShutdownDrain.class);
    private static final Duration POLL = Duration.ofMillis(50);
    /** Stopping without a drain only delays agents, so an absent roster is not waited for long. */
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);

    private static final long BLAME_SECONDS = 5;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final Network network;
    private final List<String> seeds;
    private final IntSupplier agents;
    private final BooleanSupplier performing;
    private Runnable cancelUndo = () -> {};
    private volatile Runnable stopHost = () -> {};
    private boolean stopping;

    public ShutdownDrain(Network network, List<String> seeds, IntSupplier agents, BooleanSupplier performing) {
        this.network = network;
        this.seeds = seeds;
        this.agents = agents;
        this.performing = performing;
    }

    /** Ends the drain of this host's last shutdown, if there was one, whenever the roster can be reached. */
    public synchronized void undoEarlier() {
        if (stopping) {
            return;
        }
        cancelUndo.run();
        NodeLoop loop = network.loop("undrain");
        cancelUndo = loop::close;
        var _ = ask(loop, false, Duration.ofDays(365));
    }

    /** Asks to be drained, and returns once no agent is here and no command under way, or the time is up. */
    public synchronized void drain(Duration timeout) {
        stopping = true;
        cancelUndo.run();
        long deadline = System.nanoTime() + timeout.toNanos();
        boolean draining = agents.getAsInt() > 0 && askForDrain(timeout);
        try {
            while (((draining && agents.getAsInt() > 0) || performing.getAsBoolean())
                    && System.nanoTime() - deadline < 0) {
                Thread.sleep(POLL);
            }
            // The last attempt's outcome has yet to be written to its link.
            Thread.sleep(POLL);
            LOG.info("stopping with {} agents", agents.getAsInt());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean askForDrain(Duration timeout) {
        LOG.info("handing {} agents to other hosts before stopping", agents.getAsInt());
        try {
            Operator.await(ask(network.loop("drain"), true, Collections.min(List.of(timeout, ASK_TIMEOUT))));
            return true;
        } catch (HopmailException e) {
            LOG.warn("stopping without a drain, so its depot will recover the agents: {}", e.getMessage());
            return false;
        }
    }

    private CompletableFuture<Answer> ask(NodeLoop loop, boolean draining, Duration timeout) {
        SupervisorCaller caller = new SupervisorCaller(loop, seeds);
        loop.start(caller);
        return caller.call(new SupervisorRequest.Stopping(draining), timeout).whenComplete((_, _) -> loop.close());
    }

    /**
     * Drains when a signal stops the process, unless the timeout is zero.
     *
     * @param blame has the agent whose handler runs on that thread paused, and says whether there was one
     * @param stop ends the host and its connectors, after the drain
     */
    public void onShutdown(Duration timeout, Function<Thread, CompletableFuture<Boolean>> blame, Runnable stop) {
        stopHost = stop;
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(timeout, blame), "drain"));
    }

    private void shutDown(Duration timeout, Function<Thread, CompletableFuture<Boolean>> blame) {
        if (signalled()) {
            if (timeout.isPositive()) {
                drain(timeout);
            }
            stopHost();
            ProcessLog.flush();
            return;
        }
        List<CompletableFuture<Boolean>> reports = Thread.getAllStackTraces().entrySet().stream()
                .filter(each -> Arrays.stream(each.getValue()).anyMatch(ShutdownDrain::isExit))
                .map(each -> blame.apply(each.getKey()).completeOnTimeout(true, BLAME_SECONDS, TimeUnit.SECONDS))
                .toList();
        boolean byHandler = reports.stream().map(CompletableFuture::join).reduce(false, Boolean::logicalOr);
        // A drain would hand an agent that was not found to the next host, and so on through the fleet. Its depot
        // counts a sudden end against it.
        if (byHandler || timeout.isPositive()) {
            Halt.because(new IllegalStateException("code on this host called System.exit"));
        }
    }

    /** A hung disk must not keep the process from ending. */
    private void stopHost() {
        Halt.orderly();
        try {
            var _ = Thread.ofPlatform().daemon().name("stop").start(stopHost).join(STOP_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isExit(StackTraceElement call) {
        return call.getClassName().equals(Runtime.class.getName())
                && call.getMethodName().equals("exit");
    }

    private static boolean signalled() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().matches("SIG(TERM|INT|HUP) handler"));
    }

    /** Drains, and ends the process for its service manager to start again. */
    public void restart(String why, Duration timeout) {
        Thread.ofPlatform().name("restart").start(() -> {
            LOG.error("restarting, because {}", why);
            drain(timeout);
            stopHost();
            Halt.now(Halt.RESTART_STATUS);
        });
    }
}
