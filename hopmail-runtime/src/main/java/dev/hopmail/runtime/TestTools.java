package dev.hopmail.runtime;

import dev.hopmail.runtime.net.ProcessHooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;

/**
 * The jars in {@code lib/tools}, which are on no server's or host's class path. A process under test gets them through a
 * loader of their own, because a {@link StartCache} fits only the class path that it was recorded with.
 */
public final class TestTools {
    /** The service that lets a parent inject faults. */
    public interface FaultSource {
        ProcessHooks open();
    }

    private TestTools() {}

    public static boolean include(Path classPathEntry) {
        Path lib = Jvm.lib();
        return lib != null && classPathEntry.startsWith(lib.resolve("tools"));
    }

    /** Makes them this thread's context, where built-in agents and connectors are looked for. */
    public static void load() {
        Path lib = Jvm.lib();
        if (lib == null) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(lib.resolve("tools"), "*.jar")) {
            List<URL> jars = new ArrayList<>();
            for (Path jar : files) {
                jars.add(jar.toUri().toURL());
            }
            Thread.currentThread()
                    .setContextClassLoader(
                            new URLClassLoader(jars.toArray(URL[]::new), TestTools.class.getClassLoader()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the test tools in " + lib.resolve("tools"), e);
        }
    }

    /** After {@link #load}. */
    public static ProcessHooks openFaults() {
        return ServiceLoader.load(FaultSource.class).findFirst().orElseThrow().open();
    }
}
