package dev.hopmail.gateway.api;

import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The register of devices. */
final class DeviceRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/devices", DeviceRoutes::list, "after", "limit"),
            Route.order("/v1/devices/assign", DeviceRoutes::assign),
            Route.order("/v1/devices/unassign", DeviceRoutes::unassign),
            Route.order("/v1/devices/require-approval", DeviceRoutes::requireApproval));

    record Page(List<RosterAnswer.Device> devices, @Nullable String next) {}

    private DeviceRoutes() {}

    private static void list(Call call) {
        RosterRequest.ListDevices request = new RosterRequest.ListDevices(
                call.query("after"), call.queryNumber("limit", 100, RosterRequest.ListDevices.MOST));
        RosterAnswer.Devices page = (RosterAnswer.Devices) new Operator(call.client()).ask(request);
        call.answer(
                new Page(page.devices(), page.more() ? page.devices().getLast().name() : null));
    }

    private static void assign(Call call) {
        Fields body = call.body("host", "devices", "move");
        RosterRequest.AssignDevices order = new RosterRequest.AssignDevices(
                body.text("host"), devices(body), body.has("move") && body.bool("move"));
        call.operator(order.host(), order.devices(), order.move()).ask(order);
        call.context().status(204);
    }

    private static void unassign(Call call) {
        List<String> devices = devices(call.body("devices"));
        call.operator(devices).ask(new RosterRequest.UnassignDevices(devices));
        call.context().status(204);
    }

    private static void requireApproval(Call call) {
        Fields body = call.body("devices", "required");
        var order = new RosterRequest.RequireApproval(devices(body), body.bool("required"));
        call.operator(order.devices(), order.required()).changePolicy(order);
        call.context().status(204);
    }

    private static List<String> devices(Fields body) {
        List<String> devices = body.texts("devices");
        body.require(!devices.isEmpty(), "devices", "a list of at least one device");
        return devices;
    }
}
