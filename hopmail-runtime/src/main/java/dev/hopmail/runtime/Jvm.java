package dev.hopmail.runtime;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the JVMs of servers and hosts are started. */
public final class Jvm {
    public static final String MAIN_CLASS = "dev.hopmail.cli.Main";
    private static final String LIB = "hopmail.lib";

    /** What a process is for. Its flags are in a resource file, which the launcher reads too. */
    public enum Profile {
        SERVER,
        /** Tens or hundreds of agents. */
        HOST,
        /** Thousands of agents. */
        LARGE_HOST
    }

    private Jvm() {}

    /** The folder of jars, or null if the launcher did not start this process. */
    static @Nullable Path lib() {
        String path = System.getProperty(LIB);
        return path == null ? null : Path.of(path);
    }

    public static List<String> flags(Profile profile) {
        String name = profile.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return Stream.concat(read("common.args"), read(name + ".args")).toList();
    }

    /** Refuses a release that was unpacked over another, since its classes would come from either. */
    public static void requireOneRelease() {
        Path lib = lib();
        String[] cores = lib == null ? null : lib.toFile().list((_, name) -> name.matches("hopmail-core-.*\\.jar"));
        if (cores != null && cores.length > 1) {
            throw new IllegalArgumentException(
                    lib + " holds more than one release; replace the whole folder, and do not unpack over it");
        }
    }

    /** The installed file if there is one, which may be a later release's than this process. */
    private static InputStream open(String name) throws IOException {
        Path lib = lib();
        Path installed = lib == null ? null : lib.resolveSibling("jvm").resolve(name);
        return installed != null && Files.exists(installed)
                ? Files.newInputStream(installed)
                : Objects.requireNonNull(Jvm.class.getResourceAsStream("jvm/" + name));
    }

    private static Stream<String> read(String name) {
        try (InputStream file = open(name)) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The command line that runs {@code hopmail} with those arguments, on this process's JVM and class path, less the test tools. */
    public static List<String> command(Profile profile, List<String> arguments) {
        return command(profile, List.of(), List.of(), MAIN_CLASS, arguments);
    }

    /** As above. The extra flags win over the profile's, and naming a collector replaces the profile's. */
    public static List<String> command(
            Profile profile,
            List<String> extraFlags,
            List<Path> extraClassPath,
            String mainClass,
            List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(javaHome(), "bin", "java").toString());
        command.addAll(flags(profile));
        if (extraFlags.stream().anyMatch(Jvm::namesCollector)) {
            command.removeIf(Jvm::namesCollector);
        }
        List<String> cache = StartCache.of(profile).flags();
        if (profile == Profile.HOST && !cache.isEmpty()) {
            read("host.cached").forEach(command::add);
        }
        command.addAll(cache);
        command.addAll(extraFlags);
        if (lib() != null) {
            command.add("-D" + LIB + "=" + lib());
        }
        Stream<Path> own = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(Path::of)
                .filter(entry -> !TestTools.include(entry))
                .map(Jvm::asInstalled)
                .distinct();
        String classPath = Stream.concat(own, extraClassPath.stream())
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of("-cp", classPath, mainClass));
        command.addAll(arguments);
        return command;
    }

    /** A user's flags, with what it takes for them to hold. The launcher does the same for {@code HOPMAIL_JAVA_OPTS}. */
    public static List<String> obeying(List<String> flags) {
        for (String flag : flags) {
            if (flag.matches("-cp|-classpath|--class-path(=.*)?|-Djava\\.class\\.path=.*")) {
                throw new IllegalArgumentException(flag + " would have no effect; name more jars in HOPMAIL_CLASSPATH");
            }
        }
        // A profile's limit on the heap would cut the share short.
        boolean setsShare = flags.stream().anyMatch(flag -> flag.startsWith("-XX:MaxRAMPercentage="));
        return setsShare
                ? Stream.concat(Stream.of("-XX:ErgoHeapSizeLimit=0"), flags.stream())
                        .toList()
                : flags;
    }

    /** The launcher's may be a link that an update of the JDK has since pointed elsewhere. */
    private static String javaHome() {
        String named = lib() == null ? null : System.getenv("JAVA_HOME");
        return named != null && Files.isSymbolicLink(Path.of(named)) ? named : System.getProperty("java.home");
    }

    /** Jars' names change when a release is installed in this one's place, so a child lists the folder again. */
    private static Path asInstalled(Path entry) {
        Path lib = lib();
        return lib != null && lib.equals(entry.getParent()) ? lib.resolve("*") : entry;
    }

    private static boolean namesCollector(String flag) {
        return flag.matches("-XX:\\+Use\\w+GC");
    }
}
