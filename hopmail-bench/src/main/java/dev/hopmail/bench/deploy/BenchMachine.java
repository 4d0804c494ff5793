package dev.hopmail.bench.deploy;

import dev.hopmail.bench.workload.Units;
import dev.hopmail.core.cluster.Names;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One machine of a run, with its participant.
 *
 * @param port the participant's; servers have those after its {@link #secondPort}
 */
public record BenchMachine(String name, int region, Role role, String address, int port) {
    /** What a machine runs. */
    public enum Role {
        SERVER,
        /** Nothing, until an event adds a server in its region. */
        SPARE,
        HOST,
        DRIVER
    }

    /** The breaker's on the coordinator's machine, and that for bare round trips on a server's. */
    public int secondPort() {
        return port + 1;
    }

    public String breakerAddress() {
        return Names.address(address, secondPort());
    }

    /** That of the machine's n-th server, from 0. */
    public String serverAddress(int n) {
        return Names.address(address, port + 2 + 2 * n);
    }

    /**
     * Reads a machine list: on each line a name, a region's number, a role and perhaps an address. Anything wrong
     * throws {@link IllegalArgumentException}.
     */
    public static List<BenchMachine> read(Path file, int port, int regions) throws IOException {
        List<BenchMachine> sites = new ArrayList<>();
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (NoSuchFileException | CharacterCodingException e) {
            throw new IllegalArgumentException("the machine list " + file + " is missing, or is not UTF-8 text", e);
        }
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i)
                    .replaceFirst("^\uFEFF", "")
                    .replaceFirst("#.*", "")
                    .strip();
            try {
                if (!line.isEmpty()) {
                    BenchMachine site = parse(line.split("\\s+", -1), port, regions);
                    if (sites.stream().anyMatch(other -> other.name.equals(site.name))) {
                        throw new IllegalArgumentException(site.name + " is listed twice");
                    }
                    sites.add(site);
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(file + " line " + (i + 1) + ": " + e.getMessage(), e);
            }
        }
        return sites;
    }

    private static BenchMachine parse(String[] words, int port, int regions) {
        if (words.length < 3 || words.length > 4) {
            throw new IllegalArgumentException(
                    "expected NAME REGION ROLE [ADDRESS[:PORT]], such as: rack1 0 server 10.0.0.1");
        }
        if (!words[1].matches("\\d{1,6}") || Integer.parseInt(words[1]) >= regions) {
            throw new IllegalArgumentException(
                    "the workload's regions are 0 to " + (regions - 1) + ", not " + words[1]);
        }
        String given = words[words.length == 4 ? 3 : 0];
        String address = Names.checkAddress(given.matches(".*:\\d+") ? given : given + ":" + port);
        return new BenchMachine(
                Names.check("machine", words[0]),
                Integer.parseInt(words[1]),
                Units.choice(Role.class, words[2]),
                Names.hostOf(address),
                Names.portOf(address));
    }
}
