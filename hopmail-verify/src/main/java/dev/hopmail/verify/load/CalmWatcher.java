package dev.hopmail.verify.load;

import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.verify.evidence.Recorder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Records when no group had an election. One can lose an attempt before it reaches a device, and needs no fault. */
final class CalmWatcher implements Runnable {
    private static final long LONGEST_GAP_MILLIS = 1_000;

    private final ClientNode client;
    private final Recorder recorder;
    private Map<Integer, Long> terms = Map.of();
    private long since;
    private long lastAsked;

    CalmWatcher(ClientNode client, Recorder recorder) {
        this.client = client;
        this.recorder = recorder;
    }

    @Override
    public void run() {
        long asked = System.currentTimeMillis();
        List<MemberStatus> members = JavaDoor.await(client.status());
        long answered = System.currentTimeMillis();
        Map<Integer, Long> latest = members.stream()
                .collect(Collectors.toMap(
                        MemberStatus::group, member -> member.log().term(), Math::max));
        boolean allLed = members.stream()
                        .filter(member ->
                                member.leading() && member.log().term() == latest.getOrDefault(member.group(), 0L))
                        .count()
                == latest.size();
        if (!terms.isEmpty() && allLed && latest.equals(terms) && answered - lastAsked <= LONGEST_GAP_MILLIS) {
            recorder.wasCalm(since, asked);
        } else {
            since = answered;
        }
        terms = allLed ? latest : Map.of();
        lastAsked = asked;
    }
}
