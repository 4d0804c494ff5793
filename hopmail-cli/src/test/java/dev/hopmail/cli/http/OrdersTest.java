package dev.hopmail.cli.http;

import static dev.hopmail.cli.http.Grid.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.gateway.http.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An order over HTTP acts at most once, and never after a later one. */
class OrdersTest {
    private static final String NOTE = "{'kind':'Note','value':1}";
    private static final String HOST = "{'hosts':['host-4']}";

    private static Grid grid;
    private static Caller admin;
    private static Caller elsewhere;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        grid = new Grid(home, Map.of()).deployMeter();
        admin = grid.admin;
        elsewhere = new Caller(grid.gateways().getLast(), grid.folder.credentials("admin"));
    }

    @AfterAll
    static void stop() {
        grid.close();
    }

    private static Caller.Answer give(String path, String json, String tag) {
        return elsewhere.call("POST", path, json, "If-Match", tag);
    }

    /** So that a new route cannot be left out by mistake. */
    @Test
    void everyChangeNeedsATagUnlessALateCopyIsHarmless() {
        List<String> exempt = List.of(
                "createAgent",
                "openLane",
                "closeLane",
                "openLanes",
                "sendToLanes",
                "closeManyLanes",
                "send",
                "sendBatch",
                "revoke",
                "retryAgents",
                "broadcast",
                "placeHold",
                "releaseHold",
                "readFeedAfter",
                "redeemSignOnCode",
                "certifyPerson",
                "approve",
                "sendRecords");
        Json.MAPPER
                .readTree(Contract.TEXT)
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("get")
                            && !exempt.contains(operation.get("operationId").stringValue())) {
                        assertThat(operation.path("parameters").toString())
                                .as(path)
                                .contains("ifMatch");
                        admin.call(method.toUpperCase(Locale.ROOT), path.replaceAll("\\{\\w+}", "1"), "")
                                .expect(428, "tag-required");
                    }
                }));
        admin.post("/v1/retry", "{}").expect(428, "tag-required");
        give("/v1/agents/any/purge", "", "*").expect(428, "tag-required");
    }

    @Test
    void aLatePurgeDropsNothingAndARepeatGetsTheFirstAnswer() {
        String lane = admin.meter("purged");
        String agent = "/v1/agents/purged";
        String old = admin.get(agent).etag();
        admin.order(agent + "/pause", "").expect(204);
        String tag = admin.get(agent).at("/etag");
        give(agent + "/purge", "", tag).expect(204);
        admin.call("PUT", lane + "/1", NOTE).expect(201);

        give(agent + "/purge", "", tag).expect(204);
        give(agent + "/purge", "", "W/" + tag).expect(204);
        give(agent + "/purge", "", old).expect(412, "stale-tag");
        give(agent + "/retire", "", tag).expect(412, "stale-tag");
        admin.call("POST", agent + "/purge", "", "If-Match", tag, "Idempotency-Key", "other")
                .expect(412, "stale-tag");

        assertThat(admin.get(agent).at("/mailbox")).isEqualTo("1");
    }

    @Test
    void aRefusalByTheGatewayVoidsLateCopiesToo() {
        String tag = admin.get("/v1/status").etag();
        String region = "{\"region\":\"west\"}";
        give("/v1/drain", region, tag).expect(400, "invalid");

        // Had the refusal not been counted, any order under that tag would still act.
        give("/v1/undrain", HOST, tag).expect(412, "stale-tag");

        tag = admin.get("/v1/status").etag();
        elsewhere.call("DELETE", "/v1/hosts/host-0", "", "If-Match", tag).expect(409, "conflict");
        give("/v1/undrain", HOST, tag).expect(412, "stale-tag");
    }

    @Test
    void aTagFitsOnlyItsOwnSubject() {
        admin.meter("one");
        admin.meter("two");
        give("/v1/agents/two/pause", "", admin.get("/v1/agents/one").etag()).expect(412, "stale-tag");
        // It cannot be told from a tag that was read before a restore.
        assertThat(give("/v1/drain", HOST, admin.get("/v1/agents/one").etag())
                        .expect(412, "stale-tag")
                        .at("/outcome"))
                .isEqualTo("unknown");
        give(
                        "/v1/servers/server-0/trust-disk",
                        "",
                        admin.get("/v1/servers/server-1").etag())
                .expect(412, "stale-tag");
        admin.order("/v1/servers/server-0/trust-disk", "").expect(200);
        give("/v1/agents/two/pause", "", "\"a\", \"b\"").expect(400, "invalid");
    }

    @Test
    void aLateDrainDoesNotUndoItsUndoing() {
        String tag = admin.get("/v1/status").etag();
        give("/v1/drain", HOST, tag).expect(202);
        give("/v1/undrain", HOST, admin.get("/v1/status").etag()).expect(204);

        give("/v1/drain", HOST, tag).expect(202);
        give("/v1/drain", "{'hosts':['host-3']}", tag).expect(412, "stale-tag");
        give("/v1/bundles/0/activate", "", tag).expect(412, "stale-tag");

        assertThat(admin.get("/v1/drain").at("/hosts")).isEqualTo("0");
        assertThat(admin.get("/v1/bundles").at("/active")).isEqualTo("1");
        admin.call(
                        "GET",
                        "/v1/status",
                        "",
                        "If-None-Match",
                        admin.get("/v1/status").etag())
                .expect(200);
    }

    @Test
    void aLateOpeningFencesNobody() {
        admin.post("/v1/agents", "{'name':'laned','type':'Meter'}").expect(201);
        String body = "{'agent':'laned'}";
        String first = admin.post("/v1/lanes", body).expect(201).etag();
        assertThat(admin.post("/v1/lanes", body).expect(428, "tag-required").at("/etag"))
                .isEqualTo(first);
        Caller.Answer second = admin.call("POST", "/v1/lanes", body, "If-Match", first, "Idempotency-Key", "k");

        assertThat(give("/v1/lanes", body, first).expect(412, "stale-tag").etag())
                .isEqualTo(second.etag());
        assertThat(elsewhere
                        .call("POST", "/v1/lanes", body, "If-Match", first, "Idempotency-Key", "k")
                        .expect(201)
                        .etag())
                .isEqualTo(second.etag());
        admin.call("DELETE", "/v1/lanes/" + first.replace("\"", ""), "").expect(204);

        admin.call("PUT", "/v1/lanes/" + second.at("/id") + "/messages/1", NOTE).expect(201);
    }

    @Test
    void aLateRetryLeavesAnAgentThatHasHadAnotherOrder() {
        admin.call("PUT", admin.meter("failing") + "/1", "{'kind':'Poison','value':0}")
                .expect(201);
        String listed = await(() -> admin.get("/v1/retry?prefix=failing").text(), text -> text.contains("etag"));
        admin.order("/v1/agents/failing/pause", "").expect(204);

        assertThat(admin.call("POST", "/v1/retry", listed.getBytes(UTF_8)).at("/agents/0/outcome"))
                .isEqualTo("stale");
    }
}
