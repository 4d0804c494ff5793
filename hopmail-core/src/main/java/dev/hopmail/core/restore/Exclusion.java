package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Decides whom a restore shuts out with a {@link Fence}: every server that takes no part in it. */
final class Exclusion {
    private final ClusterMap contents;
    private final Site site;
    private final List<String> switchedOff;
    private final List<ClusterMap.Server> leftBehind;
    private final List<String> running;

    /** Throws a {@link HopmailException} if new servers could not be told from the old ones. */
    Exclusion(ClusterMap contents, Site site, List<String> switchedOff) {
        this.contents = contents;
        this.site = site;
        this.switchedOff = switchedOff;
        leftBehind = Strays.takeOver(contents, site.map()) ? contents.servers() : List.of();
        running = namesOf(site.running());
        requireNewNames();
        // An era that no restore began has given no certificate its number.
        long oldGeneration = contents.statedEra().restored() ? contents.era() : 0;
        if (takesOver() && site.leastGeneration(site.running()) <= oldGeneration) {
            throw Plan.refusal("hosts and clients could not tell these servers from the old ones, since some of their"
                    + " certificates lack a generation above " + oldGeneration
                    + ". Make them again with this release's: hopmail init --like --take-over");
        }
    }

    private static List<String> namesOf(List<ClusterMap.Server> servers) {
        return servers.stream().map(ClusterMap.Server::name).toList();
    }

    private boolean takesOver() {
        return !leftBehind.isEmpty();
    }

    /** A name is revoked whole, so an old server would pass for its namesake. A trial's servers differ only by port. */
    private void requireNewNames() {
        ClusterMap heirs = site.map();
        if (heirs.trial() || !Collections.disjoint(contents.servers(), heirs.servers())) {
            return;
        }
        // A server that answers is not the one that was switched off.
        List<String> taken = new ArrayList<>(switchedOff);
        taken.removeAll(site.silent());
        taken.addAll(contents.revokedServers());
        taken.addAll(namesOf(contents.servers()));
        List<String> used =
                namesOf(heirs.servers()).stream().filter(taken::contains).toList();
        if (!used.isEmpty()) {
            throw Plan.refusal("the backup's cluster has had other servers named " + Names.summary(used)
                    + ". Run \"hopmail init --like\" on these servers' own cluster folder, which gives later names");
        }
    }

    /** The data's servers, if new ones take over from them. */
    List<ClusterMap.Server> leftBehind() {
        return leftBehind;
    }

    /** Those whose addresses are known. */
    private Stream<ClusterMap.Server> absent() {
        return Stream.concat(leftBehind.stream(), site.unreached().stream());
    }

    /** With those that only the operator knows of, which may have been added after the backup. */
    List<String> names() {
        return Stream.of(absent().map(ClusterMap.Server::name), switchedOff.stream(), shunned())
                .flatMap(names -> names)
                .filter(name -> !running.contains(name))
                .distinct()
                .toList();
    }

    /** The servers of the folder that the new ones were made from, unless the data has them as removed. */
    private Stream<String> shunned() {
        Topology heirs = new Topology(site.map());
        return site.shunned().stream()
                .filter(name -> takesOver()
                        && heirs.server(name) == null
                        && !contents.revokedServers().contains(name)
                        && !Fence.revokesGenerations(Fence.revoking(name)));
    }

    /** For {@link ClusterMap#revoked}. */
    List<String> entries() {
        List<String> entries = new ArrayList<>();
        names().forEach(name -> entries.add(Fence.revoking(name)));
        // Their groups are placed anew, which is all that their removal waited for.
        site.map().retiring().forEach(name -> entries.add(Fence.revoking(name)));
        absent().forEach(server -> entries.add(Fence.straying(server)));
        if (takesOver()) {
            entries.add(Fence.revokingBelow(site.leastGeneration(site.running())));
        }
        return entries;
    }

    /** Throws if the new era would refuse any of its own servers. */
    void requireTrusted(ClusterMap restored, List<ClusterMap.Server> reached) {
        Invariant.check(reached.containsAll(restored.servers()), "a restored map lists only servers that took part");
        Invariant.check(restored.revokedServers().containsAll(names()), "a restore revokes whoever took no part");
        if (site.leastGeneration(reached) < Fence.leastGeneration(restored.revokedServers())) {
            throw Plan.refusal("the backup's servers have taken over from these ones, and so revoke them."
                    + " Make new servers with: hopmail init --like");
        }
    }

    /** Throws unless the operator has ruled out that the old era goes on. */
    void requireOneCluster() {
        List<String> mayServe = Stream.of(namesOf(leftBehind).stream(), shunned(), namesOf(site.strays()).stream())
                .flatMap(names -> names)
                .distinct()
                .toList();
        if (!switchedOff.containsAll(mayServe)) {
            throw Plan.refusal("the old cluster could go on serving on " + Names.summary(mayServe)
                    + ", which this restore cannot stop, and each agent would then act twice. Switch off every server of it that"
                    + " the restore does not reach, and add: --switched-off " + String.join(",", mayServe));
        }
    }
}
