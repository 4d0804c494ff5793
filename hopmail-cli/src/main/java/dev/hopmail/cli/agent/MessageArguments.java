package dev.hopmail.cli.agent;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A message on a command line: its kind, and its fields in place or in a file. */
final class MessageArguments {
    // Leaves room for indentation and wide encodings around a message of the largest size.
    private static final int FILE_BYTES = 16 * Limits.MESSAGE_BYTES;

    static final String KIND = "The simple name of the message's class, such as Alarm.";
    static final String FIELDS = "Its fields, such as '{\"host\":\"host-2\"}'. Default: {}";

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Read the message's JSON from a file, or from standard input for -.")
    private @Nullable Path file;

    boolean hasFile() {
        return file != null;
    }

    Payload payload(String kind, @Nullable String fields) throws IOException {
        if (!kind.matches("\\p{javaJavaIdentifierStart}[\\p{javaJavaIdentifierPart}<>,?\\[\\]]*")) {
            throw new IllegalArgumentException("a message starts with the simple name of its class, as in: Alarm "
                    + "'{\"host\":\"host-2\"}'; not with " + Words.shortened(kind, 40));
        }
        if (file != null && fields != null) {
            throw new IllegalArgumentException("give the message's JSON or --file, not both");
        }
        if (fields != null && fields.contains("\uFFFD")) {
            throw new IllegalArgumentException("the message has bytes that are not text in this locale's encoding; "
                    + "give it in a UTF-8 --file, or write \\uFFFD if that character is meant");
        }
        byte[] json = file == null
                ? PayloadJson.compact(
                        Objects.requireNonNullElse(fields, "{}").getBytes(StandardCharsets.UTF_8), "the message")
                : read(file);
        return Limits.checkSize(new Payload(kind, json));
    }

    private static byte[] read(Path file) throws IOException {
        boolean piped = file.toString().equals("-");
        String source = piped ? "standard input" : file.toString();
        try (InputStream in = piped ? System.in : Files.newInputStream(file)) {
            byte[] text = in.readNBytes(FILE_BYTES + 1);
            if (text.length > FILE_BYTES) {
                throw new IllegalArgumentException(
                        source + " is over a message's limit of " + Limits.MESSAGE_BYTES + " bytes");
            }
            return PayloadJson.compact(text, source);
        }
    }
}
