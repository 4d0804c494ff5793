package dev.hopmail.core.log;

import java.util.List;

/**
 * One member's account of its log.
 *
 * @param leader empty if it knows of none
 * @param joint whether the voters are changing, when {@code voters} has both the old and the new
 * @param mapVersion a leader whose map is older than this changes no members
 * @param appendedBytes since the member started
 * @param waitingFor why the group cannot commit, naming the members, or empty
 * @param knownLoss why this unverified member is known to lack what it may have promised, or empty
 * @param unheard the voters that a leader has not heard lately
 * @param behind itself while it replays from its disk, or else the members that lack what a leader has had for seconds
 * @param halt why the group serves nothing until a restore, naming the witness, or empty
 * @param boot differs each time that the member starts on a disk
 */
public record LogStatus(
        long term,
        String leader,
        boolean verified,
        List<String> voters,
        boolean joint,
        List<String> learners,
        long mapVersion,
        long lastIndex,
        long appliedIndex,
        long appendedBytes,
        String waitingFor,
        String knownLoss,
        List<String> unheard,
        List<String> behind,
        String halt,
        long boot) {
    static final String HALTED = "halted until a restore, since ";
    static final String UNFOUNDED =
            "an operator, since its disks are all empty. If the cluster is new, run: hopmail found."
                    + " If it has lost its data, see hopmail restore --help";
    static final String ELECTION = "an election";
    private static final String BAD_DISKS = "too few of its disks are sound: ";
    static final String DISK_FAILS = " has stopped until its disk works again: ";

    static String badDisks(List<String> flaws) {
        return BAD_DISKS + String.join(", ", flaws)
                + ". If they hold the latest data, as after moving a folder, run: hopmail trust-disk --all --yes."
                + " Otherwise see hopmail restore --help";
    }

    static String emptied(String witness) {
        return BAD_DISKS + "all are empty, though " + witness + " has had its data. See hopmail restore --help."
                + " To begin again with no agents instead, run: hopmail trust-disk --all --accept-loss --yes";
    }

    static String forked(String one, String other) {
        return HALTED + one + " and " + other + " have different entries from one leader, whose machine has gone back";
    }

    /** Whether a group that says so waits for a restore or for an operator's word, whoever else answers. */
    public static boolean needsOperator(String waitingFor) {
        return waitingFor.startsWith(BAD_DISKS) || waitingFor.startsWith(HALTED) || waitingFor.equals(UNFOUNDED);
    }

    /** Whether its group lacks nothing but a {@link FoundingPermit}. */
    public boolean awaitsFounding() {
        return waitingFor.equals(UNFOUNDED);
    }

    public boolean diskFails() {
        return waitingFor.contains(DISK_FAILS);
    }
}
