package dev.hopmail.gateway.api;

import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Operator;
import java.time.Instant;
import java.util.List;

/** The devices that a restore has locked. */
final class LockRoutes {
    static final List<Route> ALL =
            List.of(Route.get("/v1/locks", LockRoutes::list, "host"), Route.order("/v1/unlock", LockRoutes::unlock));

    record Locks(List<LockView> locks, int total, List<String> unreported, boolean restoreOpen) {}

    record LockView(
            String host,
            String device,
            String connector,
            List<String> except,
            boolean balanced,
            boolean lostKnown,
            long lostCount,
            List<CommandView> lost,
            long withheldCount,
            List<CommandView> withheld) {
        static LockView of(Lock lock) {
            Target target = lock.target();
            return new LockView(
                    target.host(),
                    target.device(),
                    target.connector(),
                    lock.except(),
                    lock.balanced(),
                    lock.lostKnown(),
                    lock.lostCount(),
                    lock.lost().stream().map(CommandView::of).toList(),
                    lock.withheldCount(),
                    lock.withheld().stream().map(CommandView::of).toList());
        }
    }

    record CommandView(Instant time, String connector, String device, String agent, String id, String summary) {
        static CommandView of(CommandNote note) {
            return new CommandView(
                    AgentView.time(note.micros()),
                    note.connector(),
                    note.device(),
                    note.agent(),
                    note.id(),
                    note.summary());
        }
    }

    private LockRoutes() {}

    private static void list(Call call) {
        RosterAnswer.Locks locks = new Operator(call.client()).locks(call.query("host"));
        call.answer(new Locks(
                locks.locks().stream().map(LockView::of).toList(),
                locks.total(),
                locks.unreported(),
                locks.restoreOpen()));
    }

    private static void unlock(Call call) {
        Fields body = call.body("host", "device", "connector", "unproved", "all", "writeOff");
        Target named = new Target(name(body, "host"), name(body, "device"), name(body, "connector"));
        boolean unproved = body.has("unproved") && body.bool("unproved");
        boolean all = body.has("all") && body.bool("all");
        Target target = unproved ? Target.UNPROVED : named;
        body.require(
                (all || unproved)
                        ? (all != unproved && named.equals(Target.ALL))
                        : body.has("host") != body.has("connector"),
                "host",
                "given, or else connector, unproved or all, but only one of them");
        body.require(body.has("host") || !body.has("device"), "device", "given only with host");
        boolean writeOff = body.has("writeOff") && body.bool("writeOff");
        call.operator(target, writeOff).unlock(target, writeOff);
        call.context().status(204);
    }

    /** An empty name would widen the order to every device. */
    private static String name(Fields body, String field) {
        String name = body.has(field) ? body.text(field) : "";
        body.require(!body.has(field) || !name.isEmpty(), field, "a name");
        return name;
    }
}
