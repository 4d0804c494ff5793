package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Agent;
import dev.hopmail.api.json.Values;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.SupervisorCaller;
import dev.hopmail.core.roster.SupervisorRequest;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's code: the built-in types, and those of the active bundle. The current bundle runs until the next is here. */
public final class BundleCode implements Code {
    private static final Logger LOG = LoggerFactory.getLogger(BundleCode.class);
    private static final Duration PIECE_TIMEOUT = Duration.ofMinutes(2);
    private static final long MOST_BACKOFF_MILLIS = 10_000;

    private record Loaded(
            long version,
            Map<String, Class<? extends Agent>> types,
            @Nullable Path jar) {
        static final Loaded NONE = new Loaded(0, Map.of(), null);
    }

    private final Code builtIn;
    private final Download.Source source;
    private final JarFolder jars;
    private final List<Runnable> waiting = new ArrayList<>();
    private volatile Loaded current = Loaded.NONE;

    // Kept so that a rollback needs no download.
    private Loaded previous = Loaded.NONE;
    private long wanted;
    private boolean fetching;
    private int erasLeft;
    private final CompletableFuture<String> runaway = new CompletableFuture<>();

    BundleCode(Code builtIn, Path folder, Download.Source source) {
        this.jars = new JarFolder(folder);
        this.builtIn = builtIn;
        this.source = source;
    }

    /** Fetches bundles from whichever of those servers answers, into a folder that is this process's alone. */
    public static BundleCode over(Code builtIn, Network network, List<String> seeds, Path folder) {
        return new BundleCode(builtIn, folder, new Download.Source() {
            // Started on first use, so that a host without a bundle pays nothing.
            private @Nullable SupervisorCaller stewards;

            @Override
            public synchronized RosterAnswer.Piece fetch(long version, int index) {
                if (stewards == null) {
                    NodeLoop loop = network.loop("bundles");
                    stewards = new SupervisorCaller(loop, seeds);
                    loop.start(stewards);
                }
                return (RosterAnswer.Piece)
                        stewards.call(new SupervisorRequest.FetchPiece(version, index), PIECE_TIMEOUT)
                                .join();
            }
        });
    }

    /** A later call supersedes this one, and then {@code ready} waits for the later bundle. */
    @Override
    public void require(long bundle, Runnable ready) {
        synchronized (this) {
            wanted = bundle;
            waiting.add(ready);
        }
        advance(null, 0);
    }

    @Override
    public synchronized void forget() {
        erasLeft++;
        delete(current.jar());
        delete(previous.jar());
        current = Loaded.NONE;
        previous = Loaded.NONE;
        wanted = 0;
        waiting.clear();
    }

    @Override
    public long bundle() {
        return current.version();
    }

    @Override
    public Agent instantiate(String type) {
        Class<? extends Agent> found = current.types().get(type);
        if (found == null) {
            return builtIn.instantiate(type);
        }
        // Its constructor and static fields may look for services too.
        Thread.currentThread().setContextClassLoader(found.getClassLoader());
        try {
            return found.getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw new IllegalStateException("cannot make a " + type + ": " + cause, cause);
        } finally {
            leave();
        }
    }

    /** Libraries find their providers, resources and classes through the thread's class loader. */
    @Override
    public void enter(Agent instance) {
        // Called through an interface, getClass is a call into the JVM for the quick compiler.
        Object any = instance;
        Thread.currentThread().setContextClassLoader(any.getClass().getClassLoader());
    }

    @Override
    public void leave() {
        Thread.currentThread().setContextClassLoader(BundleCode.class.getClassLoader());
    }

    @Override
    public void runaway(String agent) {
        runaway.complete(agent);
    }

    /** Completes with the name of the first agent whose handler cannot be stopped. */
    public CompletableFuture<String> firstRunaway() {
        return runaway;
    }

    /** Switches to the wanted bundle if it is at hand, and otherwise sees that it is being fetched. */
    private void advance(@Nullable Loaded fetched, int fetchedInEra) {
        List<Runnable> ready;
        synchronized (this) {
            Loaded next = atHand(fetchedInEra == erasLeft ? fetched : null);
            if (fetched != null && !fetched.equals(next)) {
                delete(fetched.jar());
            }
            if (next == null) {
                if (!fetching) {
                    fetching = true;
                    Thread.ofPlatform().name("bundle-fetch").daemon().start(this::fetchWanted);
                }
                return;
            }
            if (next.version() != current.version()) {
                if (!next.equals(previous)) {
                    delete(previous.jar());
                }
                previous = current;
                current = next;
                Values.forgetClasses();
                LOG.info("running bundle {}: {}", next.version(), next.types().keySet());
            }
            ready = List.copyOf(waiting);
            waiting.clear();
        }
        ready.forEach(Runnable::run);
    }

    private synchronized @Nullable Loaded atHand(@Nullable Loaded fetched) {
        for (Loaded candidate : List.of(current, previous, fetched == null ? current : fetched, Loaded.NONE)) {
            if (candidate.version() == wanted) {
                return candidate;
            }
        }
        return null;
    }

    private synchronized int erasLeft() {
        return erasLeft;
    }

    private static void delete(@Nullable Path jar) {
        if (jar != null && !jar.toFile().delete()) {
            LOG.warn("cannot delete {}", jar);
        }
    }

    private synchronized long wanted() {
        return wanted;
    }

    private void fetchWanted() {
        int era = erasLeft();
        long version = wanted();
        Loaded fetched = null;
        for (long backoffMillis = 200;
                fetched == null && version == wanted() && atHand(null) == null;
                backoffMillis = Math.min(2 * backoffMillis, MOST_BACKOFF_MILLIS)) {
            Path jar = null;
            try {
                jar = jars.newFile();
                fetched = new Loaded(version, Download.load(source, version, jar, () -> version == wanted()), jar);
            } catch (IOException | RuntimeException e) {
                delete(jar);
                if (e instanceof IOException) {
                    jars.failed();
                }
                LOG.warn("cannot load bundle {} yet, so bundle {} stays: {}", version, bundle(), e.toString());
                Download.pause(backoffMillis + ThreadLocalRandom.current().nextLong(backoffMillis));
            }
        }
        synchronized (this) {
            fetching = false;
        }
        advance(fetched, era);
    }
}
