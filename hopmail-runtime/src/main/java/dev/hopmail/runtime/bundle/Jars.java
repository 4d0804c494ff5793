package dev.hopmail.runtime.bundle;

import dev.hopmail.core.roster.protocol.Bundle;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Examines jars, and makes ones whose bytes depend on their content alone. */
public final class Jars {
    private static final int CLASS_BYTES = 8 << 20;
    private static final int ALL_CLASSES_BYTES = 4 * Bundle.MAX_BYTES;

    private Jars() {}

    /** Packs top-level classes of this process, with the classes nested in them. */
    public static byte[] ofClasses(Class<?>... classes) throws IOException {
        SortedMap<String, byte[]> files = new TreeMap<>();
        for (Class<?> outer : classes) {
            for (Class<?> member : outer.getNestMembers()) {
                String name = member.getName().replace('.', '/') + ".class";
                try (InputStream in = Objects.requireNonNull(member.getResourceAsStream("/" + name))) {
                    files.put(name, in.readAllBytes());
                }
            }
        }
        return zip(files);
    }

    /** Gives one entry of a class path, which is a jar or a folder, as a jar. */
    public static byte[] ofClassPath(Path entry) throws IOException {
        if (!Files.isDirectory(entry)) {
            return Files.readAllBytes(entry);
        }
        SortedMap<String, byte[]> files = new TreeMap<>();
        try (Stream<Path> all = Files.walk(entry)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                files.put(entry.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
        return zip(files);
    }

    /**
     * The agent types in a jar. None of its code runs. Jars take turns, since all their classes are loaded.
     *
     * @throws IllegalArgumentException if it could not be deployed
     */
    static synchronized List<String> typesIn(Path jar, String name) throws IOException {
        if (Files.isDirectory(jar)) {
            throw new IllegalArgumentException(name + " is a folder; name the jar that mvn package made");
        }
        if (Files.size(jar) > Bundle.MAX_BYTES) {
            throw new IllegalArgumentException(name + " is over the limit of " + (Bundle.MAX_BYTES >> 20) + " MiB");
        }
        try (BundleLoader loader = new BundleLoader(jar)) {
            checkUnpackedSize(jar, name);
            List<String> types = List.copyOf(loader.agents(_ -> true).keySet());
            if (types.isEmpty()) {
                throw new IllegalArgumentException(name + " has no public class that implements dev.hopmail.api.Agent");
            }
            return types;
        } catch (ZipException e) {
            throw new IllegalArgumentException(name + " is not a jar: " + e.getMessage(), e);
        }
    }

    /** Classes are read whole, perhaps in a server. The sizes that a jar states may be false. */
    private static void checkUnpackedSize(Path jar, String name) throws IOException {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            long total = 0;
            for (ZipEntry entry : zip.stream()
                    .filter(each -> each.getName().endsWith(".class"))
                    .toList()) {
                try (InputStream in = zip.getInputStream(entry)) {
                    int bytes = in.readNBytes(CLASS_BYTES + 1).length;
                    total += bytes;
                    if (bytes > CLASS_BYTES || total > ALL_CLASSES_BYTES) {
                        throw new IllegalArgumentException(
                                "%s is too large when unpacked, at %s: a class may take %d MiB, and all together %d MiB"
                                        .formatted(name, entry.getName(), CLASS_BYTES >> 20, ALL_CLASSES_BYTES >> 20));
                    }
                }
            }
        }
    }

    public static String sha256(Path jar) throws IOException {
        try (DigestInputStream in =
                new DigestInputStream(Files.newInputStream(jar), MessageDigest.getInstance("SHA-256"))) {
            in.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(in.getMessageDigest().digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static byte[] zip(SortedMap<String, byte[]> files) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            for (var file : files.entrySet()) {
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setTime(0);
                zip.putNextEntry(entry);
                zip.write(file.getValue());
            }
        }
        return bytes.toByteArray();
    }
}
