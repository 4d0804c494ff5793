package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.ProcessHooks;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** The child's end of a {@link ChildProcess}. It takes over standard input and output, and ends with its parent. */
public final class ParentProcess {
    static final String READY = "@hopmail-ready";

    // Not System.out, which may drop lines.
    private final PrintStream output = new PrintStream(new FileOutputStream(FileDescriptor.out));

    /** The hooks of a process that only says when it is ready. */
    public static ProcessHooks supervised() {
        ParentProcess parent = new ParentProcess();
        parent.listen(_ -> {
            throw new IllegalStateException("faults need a process that was started with --testing");
        });
        return new ProcessHooks(parent::ready);
    }

    /** Passes on each line from the parent, and ends this process when there are no more. */
    public void listen(Consumer<String> orders) {
        System.setOut(System.err);
        Thread.ofPlatform().daemon().name("control").start(() -> {
            try (var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII))) {
                lines.lines().forEach(orders);
                System.err.println("stopping: a supervised process ends when its standard input closes");
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(ParentProcess.class).error("stopping: cannot follow the parent's orders", e);
            }
            Halt.orderly();
            Halt.now(1);
        });
    }

    public void ready() {
        tell((READY + "\n").getBytes(StandardCharsets.US_ASCII));
    }

    public void tell(byte[] line) {
        output.writeBytes(line);
        output.flush();
    }
}
