package dev.hopmail.runtime.disk;

import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file of the write-ahead log. Its salt is in its name, so the rename that recycles a file also empties it. */
record Segment(Path file, long number, int salt) {
    private static final Pattern NAME = Pattern.compile("([0-9]{12})-([0-9a-f]{8})\\.log");

    static Segment in(Path folder, long number, int salt) {
        return new Segment(folder.resolve(String.format(Locale.ROOT, "%012d-%08x.log", number, salt)), number, salt);
    }

    static @Nullable Segment of(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? new Segment(file, Long.parseLong(name.group(1)), Integer.parseUnsignedInt(name.group(2), 16))
                : null;
    }
}
