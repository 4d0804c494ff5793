package dev.hopmail.runtime.server;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.disk.LevelFile;
import dev.hopmail.runtime.net.Survey;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a data folder from a level at which this release cannot run to the oldest at which it can. No data is rewritten, since
 * every stored format can be read. But it finalises an upgrade, for the whole cluster and for good, so the server first makes
 * sure that no cluster still runs at the old level.
 */
final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);

    private Migration() {}

    /** Gives the level of that folder, which is raised if need be. If that is refused, the release that wrote it can still open it. */
    static int levelOf(Path data, ClusterMap map, Credentials own) throws IOException {
        int saved = LevelFile.read(data);
        int oldest = Release.CURRENT.oldest();
        if (saved == 0 || saved >= oldest) {
            return saved;
        }
        List<ClusterMap.Server> peers = map.servers().stream()
                .filter(server -> !server.name().equals(own.identity().name()))
                .toList();
        String objection = objection(map, Survey.of(own, map.drill(), peers));
        if (!objection.isEmpty()) {
            throw new IOException(data + " is at level " + saved + ", and release " + Release.CURRENT.name() + " needs "
                    + oldest + ". It stays at its level, since " + objection
                    + ". Either stop every server and then start them all with this release, or install release "
                    + Release.firstOf(saved + 1).name() + " first, and run: hopmail upgrade finalize");
        }
        if (!LevelFile.write(data, oldest)) {
            throw new IOException("cannot note level " + oldest + " in " + data + "; see that its disk takes writes");
        }
        LOG.warn("{} has gone from level {} to {}, and earlier releases can no longer open it", data, saved, oldest);
        return oldest;
    }

    /** Why the old level may still be in use, or nothing. */
    static String objection(ClusterMap map, Map<String, Survey.Finding> peers) {
        List<String> behind = those(peers, Survey.Finding.BEHIND);
        if (!behind.isEmpty()) {
            return "these servers still run at an old level: " + Names.summary(behind);
        }
        // As when an upgrade is finalised without some servers: they must be too few to go on alone.
        List<String> silent = those(peers, Survey.Finding.SILENT);
        for (ClusterMap.Group group : map.groups()) {
            List<String> members = silent.stream().filter(group::runsOn).toList();
            if (2 * members.size() > group.members().size()) {
                return "these servers cannot be reached, and may still run " + group.label() + ": "
                        + Names.summary(members);
            }
        }
        return "";
    }

    private static List<String> those(Map<String, Survey.Finding> peers, Survey.Finding finding) {
        return peers.keySet().stream()
                .filter(name -> peers.get(name) == finding)
                .sorted()
                .toList();
    }
}
