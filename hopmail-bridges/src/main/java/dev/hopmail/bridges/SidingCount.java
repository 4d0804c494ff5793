package dev.hopmail.bridges;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notes beside a folder how many files it must have, so that the next run can tell that one is missing. The note has that count,
 * the highest number that it covers, and the numbers that it leaves out since they are about to be deleted.
 */
final class SidingCount {
    private final Path folder;
    private final Notebook notebook;
    private long files;
    private long highest;

    SidingCount(Path folder, Warnings warnings) {
        this.folder = folder;
        notebook = new Notebook(folder.resolveSibling(""), warnings);
    }

    /** Tells of the files that an earlier run left and that were not found. */
    void check(List<Siding> found, BiConsumer<String, String> gaps) {
        String note = notebook.get(key());
        if (note.isEmpty()) {
            return;
        }
        // Release 0.6.0 wrote a second line.
        List<String> words = List.of(note.split("\n", -1)[0].split(" "));
        if (words.size() < 2 || !words.stream().allMatch(word -> word.matches("\\d{1,18}"))) {
            gaps.accept(folder.toString(), "the count of its files of waiting records is damaged");
            return;
        }
        List<Long> numbers = words.stream().map(Long::valueOf).toList();
        Set<Long> leftOut = Set.copyOf(numbers.subList(2, numbers.size()));
        long expected = numbers.getFirst();
        long present = found.stream()
                .filter(siding -> siding.number <= numbers.get(1) && !leftOut.contains(siding.number))
                .count();
        if (present < expected) {
            gaps.accept(
                    folder.toString(),
                    "the folder lacks " + (expected - present) + " of its " + expected + " files of waiting records");
        }
    }

    /** For files whose names have been synced. All with lower numbers must be among them, or have been counted before. */
    void add(Collection<Siding> synced) {
        long counted = highest;
        for (Siding siding : synced) {
            if (siding.number > counted) {
                files++;
                highest = Math.max(highest, siding.number);
            }
        }
    }

    /** Before a new file's records are acknowledged, and before those that are leaving are deleted. */
    void note(List<Siding> leaving) {
        List<Long> leftOut = leaving.stream()
                .map(siding -> siding.number)
                .filter(number -> number <= highest)
                .toList();
        files -= leftOut.size();
        notebook.put(
                key(),
                Stream.concat(Stream.of(files, highest), leftOut.stream())
                        .map(String::valueOf)
                        .collect(Collectors.joining(" ")));
    }

    private String key() {
        return String.valueOf(folder.getFileName());
    }
}
