package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Agent;
import dev.hopmail.api.json.Values;
import dev.hopmail.core.host.BundleReader;
import dev.hopmail.core.host.Code;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's code: the built-in types, and those of the active bundle. The current bundle runs until the next is here. */
public final class BundleCode implements Code {
    private static final Logger LOG = LoggerFactory.getLogger(BundleCode.class);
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
    private Loaded next = Loaded.NONE;
    private long wanted;
    private long staged;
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
            private @Nullable BundleReader reader;

            private synchronized BundleReader reader() {
                if (reader == null) {
                    NodeLoop loop = network.loop("bundles");
                    reader = new BundleReader(loop, seeds);
                    loop.start(reader.node());
                }
                return reader;
            }

            @Override
            public Bundle describe(long version) {
                return reader().describe(version).join();
            }

            @Override
            public byte[] read(long version, int offset) {
                return reader().read(version, offset).join();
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
        advance();
    }

    @Override
    public boolean prefetch(long bundle) {
        synchronized (this) {
            staged = bundle;
        }
        advance();
        return atHand(bundle) != null;
    }

    /** The jars stay, since each is checked against its new digest before it is used again. */
    @Override
    public synchronized void forget() {
        erasLeft++;
        current = Loaded.NONE;
        previous = Loaded.NONE;
        next = Loaded.NONE;
        wanted = 0;
        staged = 0;
        waiting.clear();
    }

    @Override
    public long bundle() {
        return current.version();
    }

    @Override
    public Agent instantiate(String type) {
        return instantiate(type, bundle());
    }

    @Override
    public Agent instantiate(String type, long bundle) {
        Loaded active = current;
        Loaded chosen = bundle == active.version() ? active : Objects.requireNonNullElse(atHand(bundle), active);
        Class<? extends Agent> found = chosen.types().get(type);
        if (found == null) {
            return instantiateBuiltIn(type, chosen);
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

    private Agent instantiateBuiltIn(String type, Loaded lacking) {
        try {
            return builtIn.instantiate(type);
        } catch (IllegalArgumentException e) {
            throw lacking.version() == 0
                    ? e
                    : new IllegalArgumentException(
                            "version %d has no agent type '%s', only %s"
                                    .formatted(
                                            lacking.version(),
                                            type,
                                            new TreeSet<>(lacking.types().keySet())),
                            e);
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

    /** Switches to the wanted bundle if it is at hand, and sees that what is missing is being fetched. */
    private void advance() {
        List<Runnable> ready = List.of();
        synchronized (this) {
            Loaded found = atHand(wanted);
            if (found != null) {
                switchTo(found);
                ready = List.copyOf(waiting);
                waiting.clear();
            }
            if (missing() != 0 && !fetching) {
                fetching = true;
                Thread.ofPlatform().name("bundle-fetch").daemon().start(this::fetchMissing);
            }
        }
        ready.forEach(Runnable::run);
    }

    private synchronized void switchTo(Loaded found) {
        if (found.version() == current.version()) {
            return;
        }
        Stream.of(previous, next).filter(old -> !old.equals(found)).forEach(old -> delete(old.jar()));
        previous = current;
        current = found;
        next = Loaded.NONE;
        staged = 0;
        Path jar = found.jar();
        if (jar != null) {
            JarFolder.touch(jar);
            // After a restart, the jar for a rollback is only on disk.
            jars.trim(Stream.of(jar, previous.jar()).filter(Objects::nonNull).toList(), previous.jar() == null ? 1 : 0);
        }
        Values.forgetClasses();
        LOG.info("running bundle {}: {}", found.version(), found.types().keySet());
    }

    private synchronized @Nullable Loaded atHand(long version) {
        return Stream.of(current, previous, next, Loaded.NONE)
                .filter(loaded -> loaded.version() == version)
                .findFirst()
                .orElse(null);
    }

    /** The version to fetch now, or 0. */
    private synchronized long missing() {
        return atHand(wanted) == null ? wanted : atHand(staged) == null ? staged : 0;
    }

    private synchronized boolean isMissing(long version, int era) {
        return era == erasLeft && version != 0 && version == missing();
    }

    private static void delete(@Nullable Path jar) {
        if (jar != null && !jar.toFile().delete() && Files.exists(jar)) {
            LOG.warn("cannot delete {}", jar);
        }
    }

    private void fetchMissing() {
        int era;
        long version;
        synchronized (this) {
            era = erasLeft;
            version = missing();
        }
        for (long backoffMillis = 200;
                isMissing(version, era);
                backoffMillis = Math.min(2 * backoffMillis, MOST_BACKOFF_MILLIS)) {
            try {
                fetched(load(version, () -> isMissing(version, era)), era);
            } catch (IOException | RuntimeException e) {
                if (e instanceof IOException) {
                    jars.failed();
                }
                LOG.warn("cannot load bundle {} yet, so bundle {} stays: {}", version, bundle(), e.toString());
                synchronized (this) {
                    // Its depot asks again if it still is.
                    staged = 0;
                }
                Download.pause(backoffMillis + ThreadLocalRandom.current().nextLong(backoffMillis));
            }
        }
        synchronized (this) {
            fetching = false;
        }
        advance();
    }

    private synchronized void fetched(Loaded loaded, int era) {
        // A switch deletes every jar that it does not know of, and this one is then fetched again if it is wanted.
        if (era == erasLeft && Files.exists(Objects.requireNonNull(loaded.jar()))) {
            delete(next.jar());
            if (next.version() != 0) {
                // It may have run as a canary.
                Values.forgetClasses();
            }
            next = loaded;
        }
    }

    private Loaded load(long version, BooleanSupplier stillWanted) throws IOException {
        Bundle bundle = source.describe(version);
        Path kept = jars.find(bundle);
        if (kept != null) {
            return open(bundle, kept);
        }
        Path file = jars.partial(bundle);
        try {
            Download.fetch(source, bundle, file, stillWanted);
            return open(bundle, jars.keep(bundle, file));
        } catch (IOException e) {
            // After any other failure, such as a cut line, the next attempt goes on with it.
            delete(file);
            throw e;
        }
    }

    /** The jar is closed once its classes have been collected. */
    private static Loaded open(Bundle bundle, Path jar) throws IOException {
        return new Loaded(bundle.version(), new BundleLoader(jar).agents(bundle.agentTypes()::contains), jar);
    }
}
