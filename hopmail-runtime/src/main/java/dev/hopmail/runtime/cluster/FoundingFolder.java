package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The files in {@code founded/} that say how far a cluster's founding has got. Servers keep their founding marks beside them.
 *
 * <pre>
 * new           in the operator's folder, from "hopmail init". It says when the file system made "anchor"
 * begun, done   there too, from "hopmail found"
 * permit        in a folder that the servers share with the operator, as a trial's, in place of that command
 * </pre>
 */
public record FoundingFolder(Path path) {
    private static final String NEW = "new";
    private static final String ANCHOR = "anchor";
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

    /** Only such a folder can found its cluster unasked. That of an earlier release has no note, so it cannot. */
    public void markNew() throws IOException {
        note(ANCHOR);
        PrivateFiles.replace(path.resolve(NEW), birth());
    }

    /** Whether it was copied while it was new. The original may have founded the cluster since, and this would not show it. */
    public boolean isCopyOfNew() throws IOException {
        return isNew() && !(has(ANCHOR) && Arrays.equals(Files.readAllBytes(path.resolve(NEW)), birth()));
    }

    /** A copy of a file is born later, even if it keeps the other times. A move within its file system changes nothing. */
    private byte[] birth() throws IOException {
        return Files.readAttributes(path.resolve(ANCHOR), BasicFileAttributes.class)
                .creationTime()
                .toString()
                .getBytes(StandardCharsets.UTF_8);
    }

    public boolean isNew() {
        return has(NEW);
    }

    /** Whether no server has run on this folder, and no founding has begun from it. */
    public boolean unused() {
        return !Files.exists(path) || (isNew() && !begun());
    }

    /** Precedes the word to those processes. */
    public void begin(Collection<String> processes) throws IOException {
        PrivateFiles.replace(path.resolve(BEGUN), String.join("\n", processes).getBytes(StandardCharsets.UTF_8));
    }

    public boolean begun() {
        return has(BEGUN);
    }

    /** The processes with which the founding has begun. */
    public List<String> begunWith() throws IOException {
        return Files.readAllLines(path.resolve(BEGUN));
    }

    /** The cluster has been seen to exist. */
    public void finish() throws IOException {
        note(DONE);
        Files.deleteIfExists(path.resolve(NEW));
        Files.deleteIfExists(path.resolve(ANCHOR));
        Files.deleteIfExists(path.resolve(BEGUN));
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
