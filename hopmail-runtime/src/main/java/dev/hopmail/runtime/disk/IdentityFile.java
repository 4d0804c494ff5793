package dev.hopmail.runtime.disk;

import dev.hopmail.core.node.Era;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whose data a folder holds, and of which era. Other servers take an era on this one's word, so its line stands twice: a
 * checksum would make 0.5.0 refuse the file. Earlier releases wrote it once, or only the first line.
 *
 * <pre>
 * server-0 of cluster grid with authority 5d41402a-…
 * era 1799411298000
 * era 1799411298000
 * next 1799497698000 restored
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
        Map<String, String> firsts = new HashMap<>();
        for (String line : lines.subList(Math.min(1, lines.size()), lines.size())) {
            Matcher parts = LINE.matcher(line);
            if (!parts.matches() || !line.equals(firsts.computeIfAbsent(parts.group(1), _ -> line))) {
                throw LevelFile.damaged(file);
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
        PrivateFiles.replace(in(folder), bytes());
    }

    /** Writes it again if an earlier release wrote it. */
    void renew(Path folder) throws IOException {
        if (Files.exists(in(folder)) && Files.size(in(folder)) != bytes().length) {
            write(folder);
        }
    }

    private byte[] bytes() {
        return (owner + "\n" + line("era", era).repeat(2) + line("next", next).repeat(2))
                .getBytes(StandardCharsets.UTF_8);
    }

    private static String line(String key, Era era) {
        return era.none() ? "" : key + " " + era.number() + (era.restored() ? " restored\n" : "\n");
    }
}
