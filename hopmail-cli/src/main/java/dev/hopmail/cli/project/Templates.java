package dev.hopmail.cli.project;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** The files of a new project, which are resources beside this class. */
final class Templates {
    private Templates() {}

    static String read(String name) throws IOException {
        try (InputStream in = Objects.requireNonNull(Templates.class.getResourceAsStream(name), name)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Writes a file from the template of the same name, replacing each {@code @key@}. */
    static void write(Path folder, String name, Map<String, String> values) throws IOException {
        String text = read(name + ".template");
        for (var value : values.entrySet()) {
            text = text.replace("@" + value.getKey() + "@", value.getValue());
        }
        Files.writeString(Files.createDirectories(folder).resolve(name), text);
    }
}
