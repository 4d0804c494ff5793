package dev.hopmail.core.call;

import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import java.util.Map;

/** Every right shows the status, whose alerts quote agents' mail, errors and commands. This takes the quotes out. */
public final class Discretion {
    private static final String SEE_MORE = "; whoever may read this agent can inspect it for more";

    /** What each kind of alert that quotes an agent says instead. */
    private static final Map<String, String> PLAIN = Map.of(
            "paused", "it is paused",
            "rejected", "it has rejected messages",
            "lost-hosts", "it has lost hosts in a row, and waits",
            "unknown-effect", "a command may or may not have acted",
            "failing-effect", "a command is failing or overdue",
            "hop-held", "its hop waits");

    private Discretion() {}

    /** That answer as that caller may see it. */
    public static Answer shown(Answer answer, Identity caller, Topology topology) {
        if (Access.readsAll(caller, topology.map().rules())) {
            return answer;
        }
        return switch (answer) {
            case ServerAnswer.MemberStatus status -> plain(status);
            case ServerAnswer.Accounts all ->
                new ServerAnswer.Accounts(
                        all.groups(),
                        all.statuses().stream().map(Discretion::plain).toList(),
                        all.events());
            default -> answer;
        };
    }

    public static DepotStatus.Alert plain(DepotStatus.Alert alert) {
        String text = PLAIN.get(alert.kind());
        return text == null ? alert : new DepotStatus.Alert(alert.kind(), alert.subject(), text + SEE_MORE);
    }

    private static ServerAnswer.MemberStatus plain(ServerAnswer.MemberStatus status) {
        DepotStatus depot = status.depot();
        return depot == null
                ? status
                : status.with(depot.with(
                        depot.alerts().stream().map(Discretion::plain).toList()));
    }
}
