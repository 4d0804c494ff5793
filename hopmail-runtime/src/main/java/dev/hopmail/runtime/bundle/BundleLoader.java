package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Agent;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** Loads one bundle's classes. They see the JDK, the agent API and each other, and none of Hopmail's insides. */
final class BundleLoader extends ClassLoader implements AutoCloseable {
    static {
        registerAsParallelCapable();
    }

    // The host's own copies win, or its JSON mapper would not recognise the bundle's annotations.
    private static final List<String> SHARED = List.of(
            "dev.hopmail.api.",
            "dev.hopmail.client.",
            "tools.jackson.",
            "com.fasterxml.jackson.annotation.",
            "org.slf4j.");

    private final JarFile jar;
    private final ProtectionDomain domain;

    BundleLoader(Path file) throws IOException {
        super("bundle", getPlatformClassLoader());
        jar = new JarFile(file.toFile(), false, JarFile.OPEN_READ, Runtime.version());
        // Libraries ask where they were loaded from.
        domain = new ProtectionDomain(new CodeSource(file.toUri().toURL(), (CodeSigner[]) null), null);
    }

    /**
     * Finds the public, concrete agent classes with the wanted simple names, without running any of their code.
     *
     * @throws IllegalArgumentException if one of them could not be run
     */
    SortedMap<String, Class<? extends Agent>> agents(Predicate<String> wanted) {
        SortedMap<String, Class<? extends Agent>> agents = new TreeMap<>();
        for (String name : classNames()) {
            String type = name.substring(Math.max(name.lastIndexOf('.'), name.lastIndexOf('$')) + 1);
            Class<? extends Agent> found = wanted.test(type) ? agentClass(name) : null;
            Class<?> clash = found == null ? null : agents.put(type, found);
            if (clash != null) {
                throw new IllegalArgumentException(
                        clash.getName() + " and " + name + " would both be the type " + type + "; rename one");
            }
        }
        return agents;
    }

    private List<String> classNames() {
        return jar.versionedStream()
                .map(JarEntry::getName)
                .filter(name -> name.endsWith(".class") && !name.contains("-"))
                .map(name ->
                        name.substring(0, name.length() - ".class".length()).replace('/', '.'))
                .toList();
    }

    private @Nullable Class<? extends Agent> agentClass(String name) {
        Class<?> type;
        try {
            type = loadClass(name);
        } catch (ClassFormatError e) {
            throw new IllegalArgumentException(name + " cannot be loaded: " + e.getMessage(), e);
        } catch (ClassNotFoundException | LinkageError | SecurityException e) {
            // Libraries hold classes for optional dependencies that are absent.
            return null;
        }
        if (!Agent.class.isAssignableFrom(type)
                || Modifier.isAbstract(type.getModifiers())
                || !Modifier.isPublic(type.getModifiers())) {
            return null;
        }
        try {
            var _ = type.getConstructor();
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(name + " needs a public constructor without arguments", e);
        } catch (LinkageError e) {
            throw new IllegalArgumentException(name + " needs a class that is not in the jar: " + e.getMessage(), e);
        }
        return type.asSubclass(Agent.class);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        // The host has only part of Jackson and of SLF4J. Their other modules come from the jar.
        String file = name.replace('.', '/') + ".class";
        if (SHARED.stream().anyMatch(name::startsWith) && Agent.class.getResource("/" + file) != null) {
            return Class.forName(name, false, Agent.class.getClassLoader());
        }
        JarEntry entry = jar.getJarEntry(file);
        if (entry == null) {
            throw new ClassNotFoundException(name);
        }
        try (InputStream in = jar.getInputStream(entry)) {
            byte[] bytes = in.readAllBytes();
            definePackageOf(name);
            return defineClass(name, bytes, 0, bytes.length, domain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void definePackageOf(String className) throws IOException {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        Manifest manifest = jar.getManifest();
        if (manifest != null && getDefinedPackage(name) == null) {
            Attributes main = manifest.getMainAttributes();
            definePackage(
                    name,
                    main.getValue(Attributes.Name.SPECIFICATION_TITLE),
                    main.getValue(Attributes.Name.SPECIFICATION_VERSION),
                    main.getValue(Attributes.Name.SPECIFICATION_VENDOR),
                    main.getValue(Attributes.Name.IMPLEMENTATION_TITLE),
                    main.getValue(Attributes.Name.IMPLEMENTATION_VERSION),
                    main.getValue(Attributes.Name.IMPLEMENTATION_VENDOR),
                    null);
        }
    }

    /** An ordinary {@code jar:} URL, which libraries may rebuild from its text, list or mount. */
    @Override
    protected @Nullable URL findResource(String name) {
        JarEntry entry = jar.getJarEntry(name);
        if (entry == null) {
            return null;
        }
        try {
            String path = entry.isDirectory() ? name : entry.getRealName();
            return new URI("jar:" + domain.getCodeSource().getLocation() + "!"
                            + new URI(null, null, "/" + path, null).toASCIIString())
                    .toURL();
        } catch (IOException | URISyntaxException e) {
            throw new IllegalStateException("no URL for the resource " + name, e);
        }
    }

    /** Not by its URL, which would open the jar again and keep it open for good. */
    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        JarEntry entry = getParent().getResource(name) == null ? jar.getJarEntry(name) : null;
        try {
            return entry == null ? super.getResourceAsStream(name) : jar.getInputStream(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    protected Enumeration<URL> findResources(String name) {
        URL url = findResource(name);
        return url == null ? Collections.emptyEnumeration() : Collections.enumeration(List.of(url));
    }

    @Override
    public void close() throws IOException {
        jar.close();
    }
}
