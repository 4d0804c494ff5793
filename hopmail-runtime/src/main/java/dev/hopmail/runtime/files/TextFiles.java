package dev.hopmail.runtime.files;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the text files that users write. */
public final class TextFiles {
    private TextFiles() {}

    /**
     * Leaves out the mark that some editors put first.
     *
     * @throws IllegalArgumentException if it is in another encoding than UTF-8
     */
    public static String read(Path file) throws IOException {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8 text; save it as UTF-8", e);
        }
    }
}
