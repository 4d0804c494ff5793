package dev.hopmail.bridges;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ties an MQTT session to one owner, and to the latest state of one folder. The roster and the folder hold the same
 * <b>stamp</b>, which has the owner, the broker and a random part. It changes at each start, and before the broker may forget
 * a message that only the disk has. So a folder that is new, or any older copy or image of it, lacks the roster's stamp.
 *
 * <p>The folder gets each stamp first, and keeps the one before it too, so a crash between the two writes is no gap.
 */
final class MqttProgress {
    /** What {@code --take-over} names for a session that has no owner that this cluster knows. */
    static final String ANY_SESSION = "session";

    private static final long MOST_UNSTAMPED_BYTES = 64 << 20;
    private static final String OWN = "--client-id and --dead-letters";

    private record Stamp(String owner, String broker) {
        static Stamp of(String text) {
            String[] words = (text + " ").split(" ", -1);
            return new Stamp(words[0], words[1]);
        }

        String renewed() {
            return owner + " " + broker + " " + UUID.randomUUID();
        }
    }

    private record Change(String stamp, CompletableFuture<String> answer, List<Runnable> steps) {}

    private final Bridge bridge;
    private final MqttBroker broker;
    private final Owner owner;
    private final Stamp mine;
    private final String key;
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Change change;
    private String inRoster = "";
    private boolean restored;
    private boolean claimed;
    private long checkedEra = -1;
    private long unstampedBytes;

    MqttProgress(Bridge bridge, MqttBroker broker, Owner owner) {
        this.bridge = bridge;
        this.broker = broker;
        this.owner = owner;
        mine = new Stamp(owner.id(), Owner.digest(List.of(broker.hostAndPort())));
        key = "mqtt/" + broker.clientId();
    }

    /** Before each connection, which would throw the session's owner off its broker. */
    void check() throws IOException, InterruptedException {
        if (checkedEra == bridge.era()) {
            return;
        }
        owner.require(Stamp.of(latestInFolder()).owner(), "the folder " + bridge.stateFolder(), OWN);
        readRoster();
        String eraKey = "mqtt era " + broker.clientId();
        String era = Long.toString(bridge.era());
        restored = !List.of("", era).contains(bridge.notebook.get(eraKey));
        if (restored) {
            gap("the cluster was restored, and a broker cannot send again what was acknowledged since the backup");
        }
        bridge.notebook.put(eraKey, era);
        checkedEra = bridge.era();
        claimed = false;
        change = null;
        waiting.clear();
        unstampedBytes = 0;
    }

    private void readRoster() throws IOException, InterruptedException {
        inRoster = bridge.roster.get(key);
        owner.require(Stamp.of(inRoster).owner(), "the client id " + broker.clientId(), OWN);
    }

    private List<String> inFolder() {
        return bridge.notebook.get(key).lines().toList();
    }

    private String latestInFolder() {
        return inFolder().isEmpty() ? "" : inFolder().getLast();
    }

    /**
     * Before a connection's messages are taken.
     *
     * @param resumed whether the broker had a session
     * @param subscribedBefore whether the folder shows an earlier run, which is all that release 0.6.0 leaves
     */
    void claim(boolean resumed, boolean subscribedBefore) throws IOException, InterruptedException {
        if (claimed) {
            // It may have been frozen or cut off, and replaced meanwhile.
            String found = bridge.roster.get(key);
            if (!found.equals(inRoster) && (change == null || !found.equals(change.stamp()))) {
                throw replaced();
            }
            return;
        }
        String last = inRoster.isEmpty() ? latestInFolder() : inRoster;
        boolean takesOver = resumed
                && !(last.isEmpty() ? subscribedBefore : Stamp.of(last).broker().equals(mine.broker()));
        if (takesOver) {
            requireTakeOver();
        }
        if (last.isEmpty() && (resumed || subscribedBefore)) {
            bridge.requireDeclaredPrefix("the session " + broker.clientId());
        }
        if (takesOver) {
            gap(
                    "this session was taken over, so any messages that an earlier bridge kept or left elsewhere are missing");
        }
        List<String> known = inFolder();
        while (!claimed) {
            if (!inRoster.isEmpty() && !known.contains(inRoster) && !restored) {
                gap(bridge.stateFolder() + (known.isEmpty() ? " is new" : " is an older copy")
                        + ", so any messages and dead letters that only the last bridge's disk had are missing");
            }
            Change first = beginChange();
            claimed = RosterNotes.await(first.answer()).equals(first.stamp());
            if (claimed) {
                inRoster = first.stamp();
            } else {
                readRoster();
            }
        }
    }

    private void requireTakeOver() throws IOException {
        if (!owner.takesOver(ANY_SESSION)) {
            throw new IOException(broker + " has a session for the client id " + broker.clientId()
                    + " that this cluster's bridges did not begin at that address, and two bridges that share one would each"
                    + " miss the other's messages. Give this one its own --client-id. If no other bridge uses that session,"
                    + " give --take-over " + ANY_SESSION);
        }
    }

    /** Takes memory for a message that is on disk, and that the broker's client keeps until it is acknowledged. Says whether there was any. */
    boolean reserve(long bytes) {
        boolean fits = unstampedBytes + bytes <= MOST_UNSTAMPED_BYTES;
        unstampedBytes += fits ? bytes : 0;
        return fits;
    }

    void release(long bytes) {
        unstampedBytes -= bytes;
    }

    /** Runs a step once the roster would show a loss of what the disk has now. */
    void afterStamp(Runnable step) {
        waiting.add(step);
    }

    /** Runs the steps whose stamp the roster has, and asks for the next. */
    void advance() throws InterruptedException {
        if (change != null && change.answer().isDone()) {
            Change done = change;
            if (!RosterNotes.await(done.answer()).equals(done.stamp())) {
                throw replaced();
            }
            inRoster = done.stamp();
            change = null;
            done.steps().forEach(Runnable::run);
        }
        if (change == null && !waiting.isEmpty()) {
            change = beginChange();
        }
    }

    /** A restore changes the roster's stamp too, and that is thrown first. */
    private UncheckedIOException replaced() throws InterruptedException {
        bridge.requireSameEra();
        return new UncheckedIOException(
                new IOException("another bridge has started with the client id " + broker.clientId()));
    }

    private Change beginChange() throws InterruptedException {
        String next = mine.renewed();
        bridge.notebook.put(key, inRoster + "\n" + next);
        // A stop may have cut that write short, and the next run would take the folder for an older copy.
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        Change begun = new Change(next, bridge.roster.swap(key, inRoster, next), List.copyOf(waiting));
        waiting.clear();
        // It wakes the bridge's thread.
        var _ = begun.answer().whenComplete((_, _) -> bridge.execute(() -> {}));
        return begun;
    }

    private void gap(String detail) {
        bridge.deadLetters.gap(broker.toString(), detail);
    }
}
