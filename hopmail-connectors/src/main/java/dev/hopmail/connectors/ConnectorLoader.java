package dev.hopmail.connectors;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Loads a user's connector from its own jars. It sees only what it must share with its host, so it can bring any library. */
final class ConnectorLoader extends URLClassLoader {
    private static final List<String> SHARED = List.of(
            "dev.hopmail.api.",
            "dev.hopmail.client.",
            "tools.jackson.",
            "com.fasterxml.jackson.annotation.",
            "org.slf4j.");

    // One for each list of jars, since the JVM gives a native library to only one loader.
    private static final Map<List<URI>, ClassLoader> LOADERS = new ConcurrentHashMap<>();

    static {
        registerAsParallelCapable();
    }

    private final ClassLoader host;

    private ConnectorLoader(List<URL> jars, ClassLoader host) {
        super("connector", jars.toArray(URL[]::new), getPlatformClassLoader());
        this.host = host;
    }

    /** {@code path} lists jars, and folders of jars. */
    static ClassLoader of(String path, ClassLoader host, Settings settings) {
        List<URL> jars = new ArrayList<>();
        List<URI> places = new ArrayList<>();
        for (String entry : path.split(File.pathSeparator, -1)) {
            try {
                for (Path jar : jarsAt(Path.of(entry.strip()))) {
                    jars.add(jar.toUri().toURL());
                    places.add(jar.toRealPath().toUri());
                }
            } catch (IOException e) {
                throw settings.wrong(
                        "classpath",
                        "names '" + entry + "', which is neither a jar nor a folder of jars that can be read");
            }
        }
        return LOADERS.computeIfAbsent(places, _ -> new ConnectorLoader(jars, host).withDrivers());
    }

    /** The JDK looks for JDBC drivers only once, and so would miss those of a second class path. */
    private ClassLoader withDrivers() {
        try {
            ServiceLoader.load(Driver.class, this).forEach(_ -> {});
        } catch (ServiceConfigurationError | LinkageError _) {
            // The JDK passes over a faulty driver too. A connector that needs it fails as it connects.
        }
        return this;
    }

    private static List<Path> jarsAt(Path place) throws IOException {
        if (Files.isRegularFile(place) && Files.isReadable(place)) {
            return List.of(place);
        }
        try (Stream<Path> files = Files.list(place)) {
            List<Path> jars = files.filter(file -> file.toString().endsWith(".jar"))
                    .sorted()
                    .toList();
            if (jars.isEmpty() || place.toString().isEmpty()) {
                throw new IOException("no jar");
            }
            return jars;
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (SHARED.stream().anyMatch(name::startsWith)) {
            try {
                return host.loadClass(name);
            } catch (ClassNotFoundException _) {
                // One of Jackson's modules, say, which the host does not have.
            }
        }
        return super.loadClass(name, resolve);
    }
}
