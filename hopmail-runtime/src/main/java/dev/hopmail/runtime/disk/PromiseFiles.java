package dev.hopmail.runtime.disk;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.TreeMap;

/**
 * A server's promises to restores. {@code promised-ERA} has a line for each other server that gave it, with its name and
 * address. It is written earlier as a draft, so that neither giving nor ending a promise needs room on the disk.
 */
final class PromiseFiles {
    private static final String DRAFT = "promise-draft";
    private static final String GIVEN = "promised-";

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

    static Map<Long, Map<String, String>> read(Path data) throws IOException {
        Map<Long, Map<String, String>> promises = new TreeMap<>();
        for (Path file : Disk.list(data)) {
            String name = String.valueOf(file.getFileName());
            if (name.matches(GIVEN + "[0-9]{1,18}")) {
                promises.put(Long.parseLong(name.substring(GIVEN.length())), others(file));
            }
        }
        return promises;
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
