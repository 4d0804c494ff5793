package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A server's promises to restores. {@code promised-ERA} has a line for each other server that gave it, with its name and
 * address. It is written earlier as a draft, and renamed to {@code begun-ERA} at the announcement, so that no later step needs
 * room on the disk.
 */
final class PromiseFiles {
    private static final String DRAFT = "promise-draft";
    private static final String GIVEN = "promised-";
    private static final String BEGUN = "begun-";

    private PromiseFiles() {}

    static void draft(Path data, Map<String, String> others) throws IOException {
        StringBuilder lines = new StringBuilder();
        others.forEach((name, address) -> lines.append(name + " " + address + "\n"));
        PrivateFiles.replace(data.resolve(DRAFT), lines.toString().getBytes(StandardCharsets.UTF_8));
    }

    static void give(Path data, long era) throws IOException {
        Files.move(data.resolve(DRAFT), data.resolve(GIVEN + era), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.sync(data);
    }

    static void forget(Path data, long era) throws IOException {
        Files.deleteIfExists(data.resolve(GIVEN + era));
        PrivateFiles.sync(data);
    }

    static void redeem(Path data, long era) throws IOException {
        if (!Files.exists(data.resolve(BEGUN + era))) {
            Files.move(data.resolve(GIVEN + era), data.resolve(BEGUN + era), StandardCopyOption.ATOMIC_MOVE);
        }
        PrivateFiles.sync(data);
    }

    static Set<Long> redeemed(Path data) throws IOException {
        return eras(data, BEGUN);
    }

    static Map<Long, Map<String, String>> read(Path data) throws IOException {
        Map<Long, Map<String, String>> promises = new TreeMap<>();
        for (long era : eras(data, GIVEN)) {
            promises.put(era, others(data.resolve(GIVEN + era)));
        }
        return promises;
    }

    private static Set<Long> eras(Path data, String prefix) throws IOException {
        Set<Long> eras = new TreeSet<>();
        for (Path file : Disk.list(data)) {
            String name = String.valueOf(file.getFileName());
            if (name.matches(prefix + "[0-9]{1,18}")) {
                eras.add(Long.parseLong(name.substring(prefix.length())));
            }
        }
        return eras;
    }

    private static Map<String, String> others(Path file) throws IOException {
        Map<String, String> others = new TreeMap<>();
        for (String line : Files.readAllLines(file)) {
            int space = line.indexOf(' ');
            if (space < 1) {
                throw new IOException(file + " is damaged; delete it once this server can reach the others");
            }
            others.put(line.substring(0, space), line.substring(space + 1));
        }
        return others;
    }
}
