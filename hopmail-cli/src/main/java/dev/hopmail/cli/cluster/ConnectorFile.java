package dev.hopmail.cli.cluster;

import dev.hopmail.connectors.SettingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says where in a TOML file a connector's wrong setting is. */
final class ConnectorFile {
    private static final Pattern HEADING = Pattern.compile("\\s*\\[+([^\\]]*)].*");
    private static final Pattern ASSIGNMENT = Pattern.compile("([^#=]+)=.*");

    private ConnectorFile() {}

    /** The same complaint, after the file's name and the line of that setting, or else of the nearest table around it. */
    static IllegalArgumentException locate(SettingException wrong, Path file) throws IOException {
        List<String> lines = Files.isRegularFile(file) ? Files.readAllLines(file) : List.of();
        String wanted = "connectors." + wrong.setting() + ".";
        String table = "";
        int best = "connectors.".length();
        int number = 0;
        for (int i = 0; i < lines.size(); i++) {
            Matcher heading = HEADING.matcher(lines.get(i).replace("\uFEFF", ""));
            Matcher assignment = ASSIGNMENT.matcher(lines.get(i));
            table = heading.matches() ? pathOf(heading.group(1)) : table;
            String path = !heading.matches() && assignment.matches() ? table + pathOf(assignment.group(1)) : table;
            int shared =
                    wanted.startsWith(path) || path.startsWith(wanted) ? Math.min(path.length(), wanted.length()) : 0;
            if (shared > best) {
                best = shared;
                number = i + 1;
            }
        }
        return number == 0
                ? wrong
                : new IllegalArgumentException(file + ":" + number + ": " + wrong.getMessage(), wrong);
    }

    private static String pathOf(String key) {
        return key.replaceAll("[\\s\"']", "") + ".";
    }
}
