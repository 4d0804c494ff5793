package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whose data a folder holds, and of which era. An earlier release wrote only the first line.
 *
 * <pre>
 * server-0 of cluster grid with authority 5d41402a-…
 * era 1799411298000
 * next 1799497698000 restored
 * </pre>
 *
 * @param next a higher era that its server has heard of and not entered, or none
 */
public record IdentityFile(String owner, Era era, Era next) {
    private static final Pattern LINE = Pattern.compile("(era|next) ([0-9]{1,18})( restored)?");

    /** That owner's with no era, if the folder has no such file. */
    public static IdentityFile read(Path folder, String owner) throws IOException {
        Path file = in(folder);
        if (Files.notExists(file)) {
            return new IdentityFile(owner, Era.NONE, Era.NONE);
        }
        List<String> lines = new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .strip()
                .lines()
                .toList();
        IdentityFile found = new IdentityFile(lines.isEmpty() ? "" : lines.getFirst(), Era.NONE, Era.NONE);
        for (String line : lines.subList(Math.min(1, lines.size()), lines.size())) {
            Matcher parts = LINE.matcher(line);
            if (!parts.matches()) {
                throw new IOException(file + " is damaged; delete it, and it is written again");
            }
            Era era = new Era(Long.parseLong(parts.group(2)), parts.group(3) != null);
            found = parts.group(1).equals("era") ? found.in(era) : found.before(era);
        }
        return found;
    }

    static Path in(Path folder) {
        return folder.resolve("identity");
    }

    public IdentityFile in(Era entered) {
        return new IdentityFile(owner, entered, next.number() > entered.number() ? next : Era.NONE);
    }

    IdentityFile before(Era higher) {
        return new IdentityFile(owner, era, higher);
    }

    public void write(Path folder) throws IOException {
        PrivateFiles.replace(
                in(folder), (owner + "\n" + line("era", era) + line("next", next)).getBytes(StandardCharsets.UTF_8));
    }

    private static String line(String key, Era era) {
        return era.none() ? "" : key + " " + era.number() + (era.restored() ? " restored\n" : "\n");
    }
}
