package dev.hopmail.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's ahead-of-time cache for one kind of process: its classes, loaded and linked, and which of its methods are
 * hot. A JVM ignores one that was made for other jars or another JDK.
 */
public enum StartCache {
    SERVER(Jvm.Profile.SERVER),
    /** Serves commands too. */
    HOST(Jvm.Profile.LARGE_HOST);

    private final Jvm.Profile profile;
    private final String stem = name().toLowerCase(Locale.ROOT);

    StartCache(Jvm.Profile profile) {
        this.profile = profile;
    }

    static StartCache of(Jvm.Profile profile) {
        return profile == Jvm.Profile.SERVER ? SERVER : HOST;
    }

    public static @Nullable Path writableFolder() {
        Path folder = Jvm.lib();
        return folder != null && Files.isWritable(folder) ? folder : null;
    }

    private Path file() {
        return Objects.requireNonNull(Jvm.lib()).resolve(stem + ".aot");
    }

    /** What makes a JVM use it, if there is one. */
    List<String> flags() {
        return Jvm.lib() != null && Files.exists(file()) ? List.of("-XX:AOTCache=" + file()) : List.of();
    }

    public boolean fits() throws IOException, InterruptedException {
        return Files.exists(file()) && failureOf("-XX:AOTMode=on") == null;
    }

    /** Deletes the cache, and gives the flags with which JVMs leave a recording for a new one when asked to end. */
    public List<String> recordInto(Path recordings) throws IOException {
        Files.deleteIfExists(file());
        return List.of(
                "-XX:AOTMode=record",
                "-XX:AOTConfiguration=" + recordings.resolve(stem + "-%p"),
                // Only this compiler keeps profiles.
                "-XX:TieredStopAtLevel=4",
                "-XX:CICompilerCount=2");
    }

    /** Uses the fullest recording. */
    public void makeFrom(Path recordings) throws IOException, InterruptedException {
        Path recording;
        try (Stream<Path> files = Files.list(recordings)) {
            recording = files.filter(path -> path.getFileName().toString().startsWith(stem + "-"))
                    .max(Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow(() -> new IOException("no " + stem + " left a recording"));
        }
        Path draft = file().resolveSibling(stem + ".draft");
        String failure = failureOf(
                "-XX:AOTMode=create",
                "-XX:AOTConfiguration=" + recording,
                "-XX:AOTCache=" + draft,
                // Adapters are machine code, which JDK 25 would run unchecked on a processor that lacks its
                // instructions.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTAdapterCaching");
        if (failure != null) {
            throw new IOException("the JVM could not make " + file() + ": " + failure);
        }
        Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Runs a JVM with those flags, and gives its output if it fails. */
    private @Nullable String failureOf(String... flags) throws IOException, InterruptedException {
        List<String> command = Jvm.command(profile, List.of(flags), List.of(), "-version", List.of());
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return jvm.waitFor() == 0 ? null : output.strip();
    }
}
