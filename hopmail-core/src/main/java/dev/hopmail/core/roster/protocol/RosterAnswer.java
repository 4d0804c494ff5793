package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Presence;
import dev.hopmail.core.node.Release;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers to a {@link RosterRequest} or a {@link SupervisorRequest}. */
public sealed interface RosterAnswer extends Answer {
    /**
     * The stored bundles, oldest first.
     *
     * @param previous the version that was active before this one, or 0
     * @param staged the version that hosts are fetching before it becomes active, or 0
     * @param canary the latest, if there has been one
     */
    @Tag(50)
    record Bundles(
            List<Bundle> bundles,
            long active,
            long previous,
            long staged,
            @Since(Canary.LEVEL) @Nullable CanaryStatus canary)
            implements RosterAnswer {
        public static HopmailException calledOff(long version) {
            return new HopmailException(
                    Problem.CONFLICT,
                    "another deploy or a rollback replaced version " + version + " before it became active");
        }

        public void requireNoCanary() {
            if (canary != null && canary.running()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "version " + canary.version() + " is being tried on " + canary.share()
                                + "% of the agents; wait for that canary to end, or end it with: hopmail deploy --withdraw, or --promote");
            }
        }

        /** A cluster has one bundle, so a second team's jar would otherwise stop the first team's agents. */
        public void requireActiveTypes(List<String> types, String jar) {
            requireTypesOf(active, types, jar);
            requireTypesOf(staged, types, jar);
        }

        private void requireTypesOf(long version, List<String> types, String jar) {
            List<String> missing = bundles.stream()
                    .filter(bundle -> bundle.version() == version)
                    .flatMap(bundle -> bundle.agentTypes().stream())
                    .filter(type -> !types.contains(type))
                    .toList();
            if (!missing.isEmpty()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        jar + " lacks " + String.join(", ", missing) + ", which version " + version
                                + " has, so such agents would pause; add the classes, or allow it with --drop-types");
            }
        }
    }

    /** {@code gap} is the id of an open gap in the record of a host of 0.5.0, or 0. Until the host is judged, {@code presence} is the backup's. */
    @Tag(120)
    record Cleared(
            Clearance clearance,
            long gap,
            @Since(Claim.LEVEL) @Nullable Presence presence) implements RosterAnswer {}

    /**
     * The first 1,000 of {@code total} locks.
     *
     * @param unreported hosts that have not said what they sent after the backup. They send no command until they have.
     * @param restoreOpen whether hosts and connectors that are added now are locked too
     */
    @Tag(121)
    record Locks(
            List<Lock> locks,
            int total,
            List<String> unreported,
            @Since(Claim.LEVEL) boolean restoreOpen) implements RosterAnswer {}

    @Tag(51)
    record Piece(Bundle bundle, int index, byte[] bytes) implements RosterAnswer {
        /** At most that many of its bytes, from that offset in the whole jar. */
        public byte[] from(int offset, int length) {
            int start = Math.clamp(offset - (long) index * Bundle.PIECE_BYTES, 0, bytes.length);
            return Arrays.copyOfRange(bytes, start, start + Math.clamp(length, 0, bytes.length - start));
        }
    }

    @Tag(87)
    @Since(8)
    record Slice(byte[] bytes) implements RosterAnswer {}

    /** The certificate is in DER. */
    @Tag(88)
    @Since(8)
    record Renewed(byte[] certificate) implements RosterAnswer {}

    /** A bridge's note as it is after the request. */
    @Tag(215)
    @Since(8)
    record BridgeNote(String text) implements RosterAnswer {}

    /** What a join token was kept for. */
    @Tag(52)
    record Joined(byte[] sealed) implements RosterAnswer {}

    /** A number that differs with each start of the server's process. */
    @Tag(53)
    record Boot(long boot) implements RosterAnswer {}

    /** What matches each filter in turn. A long answer covers only the first filters. */
    @Tag(54)
    record Hosts(List<Found> lists, @Since(9) List<Long> firstLives) implements RosterAnswer {
        public Hosts(List<Found> lists) {
            this(lists, List.of());
        }
    }

    /**
     * The hosts that match a filter by their own word, and the one that its device is assigned to, or empty.
     *
     * @param moves 0 if that device has never left a host. It changes whenever it does
     */
    record Found(
            List<String> hosts, String assigned, @Since(9) long moves) {
        public Found {
            hosts = List.copyOf(hosts);
        }

        public Found(List<String> hosts, String assigned) {
            this(hosts, assigned, 0);
        }
    }

    /** Devices in alphabetical order, and whether others follow. */
    @Tag(140)
    record Devices(List<Device> devices, boolean more) implements RosterAnswer {}

    /**
     * A device that is assigned or reported.
     *
     * @param host the one that it is assigned to, or empty
     * @param reportedBy the first few of the {@code reports} hosts that say that they have it
     */
    record Device(String name, String host, List<String> reportedBy, int reports) {}

    /**
     * How far an upgrade has come.
     *
     * @param offered the newest level of any server's release, which finalising would go to
     * @param behind how many servers and hosts have not reported a release of that level
     */
    @Tag(250)
    record Upgrade(int level, int offered, int behind, List<Installed> releases) implements RosterAnswer {}

    /** How many last reported one release. {@code who} names a few of them. */
    record Installed(Release release, int servers, int hosts, String who) {}

    /** Servers and hosts in the order of their keys, and whether others follow. */
    @Tag(251)
    record Processes(List<Running> processes, boolean more) implements RosterAnswer {}

    /** What a server or a host last reported. */
    record Running(String name, boolean server, Release release) {
        /** A server and a host may share a name. */
        public String key() {
            return (server ? "server:" : "host:") + name;
        }
    }

    /** What the next order, or a host's next report of one kind, must give as {@code after}. */
    @Tag(55)
    record Count(long count) implements RosterAnswer {}

    /** The version of the roster's map at some time after the request came. */
    @Tag(56)
    record Version(long version) implements RosterAnswer {}

    /**
     * What a server tells a restore.
     *
     * @param highestEra that it is in, has been shown, has been asked to stage, or has promised
     * @param promises whether it can give a {@link StagingRequest.Promise}
     */
    @Tag(110)
    record Standing(
            ClusterMap map,
            long highestEra,
            @Since(StagingRequest.PROMISE_LEVEL) boolean promises) implements RosterAnswer {}
}
