package dev.hopmail.runtime;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** How the JVMs of servers and hosts are started. */
public final class Jvm {
    public static final String MAIN_CLASS = "dev.hopmail.cli.Main";

    /** What a process is for. Its flags are in a resource file, which the launcher reads too. */
    public enum Profile {
        SERVER,
        /** Tens or hundreds of agents. */
        HOST,
        /** Thousands of agents. */
        LARGE_HOST
    }

    private Jvm() {}

    public static List<String> flags(Profile profile) {
        String name = profile.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return Stream.concat(read("common"), read(name)).toList();
    }

    private static Stream<String> read(String name) {
        try (InputStream file = Objects.requireNonNull(Jvm.class.getResourceAsStream("jvm/" + name + ".args"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The command line that runs {@code hopmail} with those arguments, on this process's JVM and class path. */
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
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(flags(profile));
        if (extraFlags.stream().anyMatch(Jvm::namesCollector)) {
            command.removeIf(Jvm::namesCollector);
        }
        command.addAll(StartCache.of(profile).flags());
        command.addAll(extraFlags);
        StringBuilder classPath = new StringBuilder(System.getProperty("java.class.path"));
        extraClassPath.forEach(entry -> classPath.append(File.pathSeparator).append(entry));
        command.addAll(List.of("-cp", classPath.toString(), mainClass));
        command.addAll(arguments);
        return command;
    }

    private static boolean namesCollector(String flag) {
        return flag.matches("-XX:\\+Use\\w+GC");
    }
}
