package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The empty files in {@code founded/} that say how far a cluster's founding has got. Servers keep their founding marks beside them.
 *
 * <pre>
 * begun, done   in the operator's folder, from "hopmail found"
 * permit        in a folder that the servers share with the operator, as a trial's, in place of that command
 * </pre>
 */
public record FoundingFolder(Path path) {
    private static final String BEGUN = "begun";
    private static final String DONE = "done";
    private static final String PERMIT = "permit";

    /** Lets servers that start on this folder found their groups, until they have marks here. No kit includes it. */
    public void permit() throws IOException {
        note(PERMIT);
    }

    public boolean permits() {
        return has(PERMIT);
    }

    public void begin() throws IOException {
        note(BEGUN);
    }

    public boolean begun() {
        return has(BEGUN);
    }

    public void finish() throws IOException {
        note(DONE);
    }

    public boolean done() {
        return has(DONE);
    }

    private boolean has(String name) {
        return Files.exists(path.resolve(name));
    }

    private void note(String name) throws IOException {
        PrivateFiles.replace(path.resolve(name), new byte[0]);
    }
}
