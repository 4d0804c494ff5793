package dev.hopmail.gateway.api;

import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.operate.Upgrades;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rolling upgrades. */
final class UpgradeRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/upgrade", call -> call.answer(new Upgrades(new Operator(call.client())).progress())),
            Route.get("/v1/upgrade/processes", UpgradeRoutes::list, "after", "limit", "behind"),
            Route.order("/v1/upgrade/finalize", UpgradeRoutes::finalise));

    record Page(
            List<RosterAnswer.Running> processes, @Nullable String next) {}

    private UpgradeRoutes() {}

    private static void list(Call call) {
        RosterAnswer.Processes page = new Upgrades(new Operator(call.client()))
                .processes(
                        call.query("after"),
                        call.queryNumber("limit", 100, RosterRequest.ListProcesses.MOST),
                        call.queryFlag("behind", false));
        call.answer(new Page(
                page.processes(), page.more() ? page.processes().getLast().key() : null));
    }

    private static void finalise(Call call) {
        Fields body = call.body("level", "without");
        long level = body.integer("level");
        body.require(level > 0 && level == (int) level, "level", "a level");
        List<String> without = body.has("without") ? body.texts("without") : List.of();

        call.answer(new Upgrades(call.operator(level, without)).finalise((int) level, without));
    }
}
