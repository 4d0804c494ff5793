package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.Clocks;
import dev.hopmail.runtime.disk.DiskFaults;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a test tool gets at a process, by a subclass. These do nothing, and cost nothing on a message's path. */
public class ProcessHooks {
    private final Runnable onReady;
    private final Clocks clocks = new Clocks();
    private final DiskFaults disk = new DiskFaults();

    public ProcessHooks(Runnable onReady) {
        this.onReady = onReady;
    }

    public static ProcessHooks none() {
        return new ProcessHooks(() -> {});
    }

    /** New hooks that share nothing with these. They are of the same class, so that code compiled for them suits these too. */
    public ProcessHooks apart() {
        return none();
    }

    /** Tells the parent, if there is one, that this process is serving. */
    public final void ready() {
        onReady.run();
    }

    public final Clocks clocks() {
        return clocks;
    }

    public final DiskFaults disk() {
        return disk;
    }

    public LinkHook linkHook() {
        return LinkHook.NONE;
    }

    /** What watches a server's turns and hops, and writes them to the folder {@code trace} if there is one. */
    public Observer observer(@Nullable Path trace) throws IOException {
        if (trace != null) {
            throw new IllegalArgumentException("a trace needs a process that was started with --testing");
        }
        return Observer.NONE;
    }
}
