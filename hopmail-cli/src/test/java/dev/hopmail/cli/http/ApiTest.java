package dev.hopmail.cli.http;

import static dev.hopmail.cli.http.Grid.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hopmail.client.Client;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.core.feed.FeedPosition;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.gateway.metrics.OwnMembers;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.tls.Authority;
import dev.hopmail.runtime.tls.Credentials;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiTest {
    private static final String NOTE = "{'kind':'Note','value':1}";

    private static HttpServer muteBreaker;
    private static Grid grid;
    private static Caller admin;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        muteBreaker = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", HttpExchange::close);
        muteBreaker.start();
        String url = "http://127.0.0.1:" + muteBreaker.getAddress().getPort();
        grid = new Grid(home, Map.of("breakers.url", url, "breakers.stores_ids", "false")).deployMeter();
        admin = grid.admin;
    }

    @AfterAll
    static void stop() {
        muteBreaker.stop(0);
        grid.close();
    }

    private static Caller as(Identity.Role role, String name) throws Exception {
        return new Caller(grid.gateways().getLast(), grid.folder.issue(new Identity(role, name)));
    }

    @Test
    void aFailedSendSaysThatItWasNotSaved() {
        String lane = admin.meter("refusing");
        admin.call("PUT", lane + "/1", NOTE).expect(201);
        List<Caller.Answer> refusals = new ArrayList<>();
        refusals.add(admin.call("PUT", lane + "/1", "{'kind':'Note','value':2}").expect(422, "number-reused"));
        refusals.add(admin.call("PUT", lane + "/2", "{'kind':").expect(400, "invalid"));
        refusals.add(admin.call("PUT", lane + "/0", NOTE).expect(400, "invalid"));
        refusals.add(admin.call("PUT", "/v1/lanes/nonsense/messages/1", NOTE).expect(400, "invalid"));
        refusals.add(admin.call("PUT", lane + "/2", "{'kind':'A','value':'" + "x".repeat(4 << 20) + "'}")
                .expect(413));
        refusals.add(admin.call("PUT", lane + "/5", NOTE).expect(409, "out-of-order"));
        assertThat(refusals)
                .allSatisfy(refusal -> assertThat(refusal.at("/outcome")).isEqualTo("not-saved"));
        assertThat(admin.open("{'agent':'refusing'}").at("/next")).isEqualTo("2");
    }

    @Test
    void anAdminClearsLanesAnOutboxAndAMailbox() {
        String lane = admin.meter("stuck");
        String agent = "/v1/agents/stuck";
        admin.call("PUT", lane + "/1", "{'kind':'Wait','value':{}}").expect(201);
        admin.get(agent + "/state").expect(200);
        admin.order(agent + "/recall", "{'receiver':'typo'}").expect(409, "conflict");
        admin.order(agent + "/recall", "{'receiver':'nobody','discard':true}").expect(204);

        admin.order(agent + "/pause", "").expect(204);
        admin.call("PUT", lane + "/2", NOTE).expect(201);
        admin.order(agent + "/purge", "").expect(204);
        assertThat(admin.get(agent).at("/mailbox")).isEqualTo("0");

        assertThat(admin.get(agent + "/lanes").at("/lanes")).isEqualTo("[{\"sender\":\"admin\",\"last\":2}]");
        admin.order(agent + "/close-lanes", "{'sender':'admin'}").expect(204);
        assertThat(admin.get(agent + "/lanes").at("/lanes")).isEqualTo("[]");
    }

    private static String records(String era, int position, Integer after, int number) {
        return ("{'source':'scada/log','era':%s,'neverRestarts':true,'createAs':'Meter','messages':[{'agent':'f-1',"
                        + "'position':%d,'after':%d,'time':'2020-01-01T00:00:00Z','kind':'Reading','value':{'number':%d}}]}")
                .formatted(era, position, after, number);
    }

    @Test
    void aSourceCreatesItsAgentAndTakesEffectOnce() throws Exception {
        Caller scada = as(Identity.Role.SEND, "scada");
        String era = scada.get("/v1/era").expect(200).at("/era");
        String grant = "{'sender':'scada','type':'Meter','prefix':'f-'}";
        assertThat(scada.post("/v1/mail", records(era, 10, null, 1))
                        .expect(403, "denied")
                        .at("/retry"))
                .isEqualTo("true");
        admin.order("/v1/grants/allow", grant).expect(204);
        assertThat(scada.get("/v1/grants").at("/grants/0/prefix")).isEqualTo("f-");

        scada.post("/v1/mail", records(era, 12, 10, 2)).expect(409, "out-of-order");
        String invalid =
                "{'agent':'f-1','position':11,'after':10,'time':'1969-01-01T00:00:00Z','kind':'Reading','value':{}},";
        scada.post("/v1/mail", records(era, 12, null, 2).replace("[", "[" + invalid))
                .expect(409, "out-of-order");
        assertThat(scada.post("/v1/mail", records(era, 10, null, 1)).expect(200).at("/receipts/0/position"))
                .isEqualTo("10");
        scada.post("/v1/mail", records(era, 12, 10, 2)).expect(200);
        assertThat(scada.post("/v1/mail", records(era, 10, null, 1)).expect(200).at("/receipts/0/outcome"))
                .isEqualTo("duplicate");
        assertThat(scada.post("/v1/mail", records(era, 10, null, 3))
                        .expect(422, "number-reused")
                        .at("/retry"))
                .isEqualTo("false");
        scada.post("/v1/mail", records("7", 13, null, 4)).expect(409, "went-back");
        scada.post("/v1/mail", records(era, 13, null, 4).replace("'after':null,", ""))
                .expect(400, "invalid");

        assertThat(scada.get("/v1/agents/f-1/sources").at("/sources/0/position"))
                .isEqualTo("12");
        admin.order("/v1/agents/f-1/forget-sources", "{'source':'scada'}").expect(204);
        assertThat(scada.post("/v1/mail", records(era, 12, null, 2)).at("/receipts/0/code"))
                .isEqualTo("too-old");
        admin.order("/v1/agents/f-1/forget-sources", "{'source':'scada','acceptRepeats':true}")
                .expect(204);
        scada.post("/v1/mail", records(era, 10, null, 3)).expect(200);
        assertThat(admin.get("/v1/agents/f-1/state").at("/values/@scada~1log/value"))
                .isEqualTo("[1,2,3]");
        admin.order("/v1/grants/remove", grant).expect(204);
    }

    @Test
    void aSourceDeclaresItsBootsItsCounterAndItsName() throws Exception {
        String era = admin.get("/v1/era").expect(200).at("/era");
        String body = "{'source':'old/relay','era':" + era + ",'createAs':'Meter',%s,'messages':[{'agent':'booted',"
                + "'position':%d,'after':null,'kind':'Reading','value':{'number':1}}]}";
        String grant = "{'sender':'admin','source':'old'}";
        admin.post("/v1/mail", body.formatted("'boot':'a'", 1)).expect(403, "denied");
        admin.order("/v1/grants/allow", grant).expect(204);
        await(
                () -> admin.post("/v1/mail", body.formatted("'boot':'a'", 1)).at("/receipts/0/outcome"),
                "duplicate"::equals);
        assertThat(admin.post("/v1/mail", body.formatted("'boot':'b'", 1)).at("/receipts/0/outcome"))
                .isEqualTo("saved");
        assertThat(admin.post("/v1/mail", body.formatted("'boot':'b','countsFrom':1", 5))
                        .at("/receipts/0/missed"))
                .isEqualTo("3");
        assertThat(admin.get("/v1/agents/booted/sources").at("/sources/0/lastGap"))
                .isEqualTo("positions 2 to 4 of boot b");
        admin.post("/v1/mail", body.formatted("'boot':'b','epoch':1", 6)).expect(400, "invalid");
        admin.post("/v1/mail", body.formatted("'boot':'b','neverRestarts':true", 6))
                .expect(400, "invalid");
        admin.post("/v1/mail", body.formatted("'epoch':1", 6)).expect(409, "conflict");
        var undeclared = admin.post("/v1/mail", body.formatted("'neverRestarts':false", 6))
                .expect(409, "conflict");
        assertThat(undeclared.at("/receipts/0/retry")).isEqualTo("true");
        assertThat(undeclared.at("/detail")).contains("has not declared");
        admin.order("/v1/grants/remove", grant).expect(204);
    }

    @Test
    void closingAClientEndsARecordThatWaits() {
        CompletableFuture<Receipt> refused = new CompletableFuture<>();
        CompletableFuture<Receipt> sent;
        try (Client client = Hopmail.connect(grid.folder.map().seeds(), grid.folder.credentials("admin"))) {
            sent = client.source("admin", client.era().join())
                    .neverRestarts()
                    .retrying((_, failure) -> {
                        refused.complete(failure);
                        return true;
                    })
                    .send("unborn", 1, "x")
                    .exceptionally(Receipt::of);
            assertThat(refused.join().detail()).contains("no agent is named");
        }
        assertThat(sent.join().status()).isEqualTo(Receipt.Status.UNKNOWN);
    }

    @Test
    void aLargeStateArrivesWhole() {
        String text = "x".repeat(3 << 20);
        admin.call("PUT", admin.meter("large") + "/1", "{'kind':'Note','value':'" + text + "'}")
                .expect(201);
        assertThat(admin.get("/v1/agents/large/state").expect(200).at("/values/last/value"))
                .isEqualTo(text);
    }

    @Test
    void aBatchFailsIfAnyOfItDoes() {
        String lane = admin.meter("batched");
        admin.post(lane, "{'first':1,'messages':[" + NOTE + "," + NOTE + "]}").expect(200);
        Caller.Answer mixed = admin.post(lane, "{'first':1,'messages':[" + NOTE + ",{'base64':'AA=='}]}")
                .expect(422);
        assertThat(List.of(mixed.at("/number"), mixed.at("/receipts/0/outcome"), mixed.at("/receipts/1/outcome")))
                .containsExactly("2", "duplicate", "not-saved");
        assertThat(admin.post(lane, "{'first':3,'messages':[" + NOTE + ",{'value':1}]}")
                        .expect(400)
                        .at("/detail"))
                .contains("messages[1].kind");
        admin.call("DELETE", lane.replace("/messages", ""), "").expect(204);
        admin.call("PUT", lane + "/3", NOTE).expect(409, "fenced");
    }

    @Test
    void eachOfManyLanesSucceedsOrFailsByItself() {
        admin.meter("many-1");
        admin.meter("many-2");
        String opening = "{'sender':'admin/many','lanes':[{'agent':'many-1'},{'agent':'nobody'},{'agent':'many-2'}]}";
        Caller.Answer opened = admin.post("/v1/lanes/open", opening).expect(200);
        assertThat(opened.at("/results/1/problem/code")).isEqualTo("unknown-agent");
        String first = "{'id':'" + opened.at("/results/0/answer/id") + "'";
        String second = "{'id':'" + opened.at("/results/2/answer/id") + "'";
        String mail = ",'first':1,'messages':[" + NOTE + "]}";
        String both = "{'lanes':[" + first + mail + ",{'id':'bad'" + mail + "," + second + mail + "]}";

        Caller.Answer sent = admin.post("/v1/lanes/send", both).expect(200);
        assertThat(List.of(
                        sent.at("/results/0/answer/receipts/0/outcome"),
                        sent.at("/results/1/problem/outcome"),
                        sent.at("/results/2/answer/receipts/0/outcome")))
                .containsExactly("saved", "not-saved", "saved");
        assertThat(admin.post("/v1/lanes/open", opening).at("/results/0/problem/code"))
                .isEqualTo("tag-required");

        admin.post("/v1/lanes/close", "{'lanes':[" + first + "}]}").expect(200);
        Caller.Answer again = admin.post("/v1/lanes/send", both).expect(200);
        assertThat(List.of(again.at("/results/0/problem/code"), again.at("/results/2/answer/receipts/0/outcome")))
                .containsExactly("fenced", "duplicate");
        assertThat(admin.post("/v1/lanes/close", "{'lanes':[" + (first + "},").repeat(1_000) + first + "}]}")
                        .expect(400)
                        .at("/detail"))
                .contains("1 to 1000 lanes, not 1001");
    }

    @Test
    void bytesAndTraceContextReachTheAgent() {
        String lane = admin.meter("traced");
        String trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
        admin.call("PUT", lane + "/1", "{'kind':'Trace','value':{}}", "traceparent", trace)
                .expect(201);
        admin.call("PUT", lane + "/2", "{'kind':'Trace','value':{}}", "traceparent", "00-bad")
                .expect(201);
        admin.call("PUT", lane + "/3", "{'base64':'AP8='}").expect(201);
        admin.call("PUT", lane + "/4", "{'kind':'Reading','value':{'number':4}}")
                .expect(201);
        assertThat(admin.get(lane + "/1/reply").at("/value")).isEqualTo(trace);
        assertThat(admin.get(lane + "/2/reply").at("/value")).isEqualTo("null");
        assertThat(admin.get(lane + "/3/reply").at("/base64")).isEqualTo("AP8=");
        admin.get(lane + "/4/reply").expect(204);
        assertThat(admin.get("/v1/agents/traced/state").at("/values"))
                .isEqualTo("{\"@admin\":{\"value\":[4]},\"last\":{\"base64\":\"AP8=\"}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"feeder/7", "Besançon ⚡ 🔌", "50% a+b;c?d#e", "../x//y", "a%2Fb", "<b>", "x/state"})
    void anyNameFitsInAPath(String name) {
        admin.meter(name);
        String path = "/v1/agents/" + URLEncoder.encode(name, UTF_8).replace("+", "%20");
        assertThat(admin.get(path).expect(200).at("/name")).isEqualTo(name);
        assertThat(admin.get(path + "/location").expect(200).at("/host")).startsWith("host-");
    }

    @Test
    void taggedAgentsAreFoundAndEachGetsABroadcastOnce() throws Exception {
        for (String name : List.of("tagged-a", "tagged-b")) {
            String lane = admin.meter(name);
            admin.call("PUT", lane + "/1", "{'kind':'Join','value':{}}").expect(201);
            admin.get(lane + "/1/reply").expect(204);
        }
        Caller reader = as(Identity.Role.READ, "seeker");
        String path = "/v1/broadcasts/storm-7";
        String body = "{'filter':%s,'message':{'kind':'Note','value':7}}";
        String storm = body.formatted("{'tags':['feeder=12']}");

        assertThat(reader.get("/v1/agents?tag=feeder=12").expect(200).json().findValuesAsString("name"))
                .containsExactly("tagged-a", "tagged-b");
        assertThat(reader.get("/v1/agent-names?tag=feeder=12&limit=1")
                        .expect(200)
                        .at("/next"))
                .isEqualTo("tagged-a");
        assertThat(reader.get("/v1/agent-names?tag=feeder=12&after=tagged-a").at("/names/0"))
                .isEqualTo("tagged-b");
        reader.get("/v1/agents?region=nowhere").expect(400, "invalid");
        reader.get(path).expect(404, "unknown-agent");
        reader.call("PUT", path, storm).expect(403, "denied");
        for (String slip : List.of("null", "{'region':''}", "{'type':null}", "{'tags':null}", "{'tags':['feeder=']}")) {
            admin.call("PUT", path, body.formatted(slip)).expect(400, "invalid");
        }
        assertThat(admin.call("PUT", path, storm).expect(200).at("/receivers")).isEqualTo("2");
        admin.call("PUT", path, body.formatted("{}")).expect(409, "conflict");
        while (!admin.call("PUT", path, storm).expect(200).at("/done").equals("true")) {
            Thread.sleep(50);
        }
        assertThat(reader.get(path).expect(200).at("/sent")).isEqualTo("2");
        assertThat(admin.get("/v1/agents/tagged-b/state").at("/values/last/value"))
                .isEqualTo("7");
    }

    @Test
    void aCreationIsToldFromARivalByItsKey() {
        String body = "{'name':'keyed','type':'Meter'}";
        admin.call("POST", "/v1/agents", body, "Idempotency-Key", "a").expect(201);

        admin.call("POST", "/v1/agents", body, "Idempotency-Key", "a").expect(201);
        admin.call("POST", "/v1/agents", body, "Idempotency-Key", "b").expect(409, "name-taken");
        admin.call("POST", "/v1/agents", body.replace("}", ",'message':" + NOTE + "}"), "Idempotency-Key", "a")
                .expect(409, "name-taken");
    }

    @Test
    void anAdminPlacesListsAndReleasesAHold() throws Exception {
        String body = "{'device':'tie','person':'Ana','reason':'permit 4711'}";
        Caller.Answer placed =
                admin.call("POST", "/v1/holds", body, "Idempotency-Key", "a").expect(200);
        String id = placed.at("/hold/id");
        admin.call("POST", "/v1/holds", body, "Idempotency-Key", "a").expect(200);
        assertThat(placed.at("/inForce")).isEqualTo("true");
        for (String slip : List.of(
                "{'reason':'r'}",
                "{'device':'','reason':'r'}",
                "{'all':true,'device':'d','reason':'r'}",
                "{'all':true}",
                "{'all':true,'reason':''}")) {
            admin.post("/v1/holds", slip).expect(400, "invalid");
        }
        admin.post("/v1/holds", "{'host':'nowhere','reason':'r'}").expect(422, "unknown-host");

        Caller sender = as(Identity.Role.SEND, "no-holder");
        sender.post("/v1/holds", body).expect(403);
        sender.call("DELETE", "/v1/holds/" + id, "").expect(403);
        assertThat(sender.get("/v1/holds").expect(200).json().findValuesAsString("id"))
                .containsExactly(id);

        admin.call("DELETE", "/v1/holds/" + id, "").expect(200);
        assertThat(admin.get("/v1/holds").at("/holds")).isEqualTo("[]");
    }

    @Test
    void aLateReleaseOfOneRestoresStopCannotEndTheNextOnes() {
        long era = Long.parseLong(admin.get("/v1/era").at("/era"));

        admin.call("DELETE", "/v1/holds/restore", "").expect(400, "invalid");
        assertThat(admin.call("DELETE", "/v1/holds/restore?era=" + (era - 1), "")
                        .expect(409, "conflict")
                        .at("/detail"))
                .contains("has been restored");
        assertThat(admin.call("DELETE", "/v1/holds/restore?era=" + era, "")
                        .expect(409, "conflict")
                        .at("/detail"))
                .contains("has no hold restore");
    }

    @Test
    void listingsArePagedInNameOrder() {
        List<String> names = List.of("page-a", "page-b", "page-c", "page-d");
        names.forEach(admin::meter);
        Caller.Answer first = admin.get("/v1/agents?prefix=page-&limit=2").expect(200);
        Caller.Answer second = admin.get("/v1/agents?prefix=page-&limit=2&after=" + first.at("/next"));
        assertThat(first.json().findValuesAsString("name")).isEqualTo(names.subList(0, 2));
        assertThat(second.json().findValuesAsString("name")).isEqualTo(names.subList(2, 4));
        assertThat(second.at("/next")).isEqualTo("null");
        assertThat(admin.get("/v1/agents?prefix=page-&phase=paused").at("/agents"))
                .isEqualTo("[]");
    }

    @Test
    void badRequestsNameTheirCause() {
        admin.get("/v1/agents/nobody").expect(404, "unknown-agent");
        admin.get("/v1/nothing").expect(404, "no-such-route");
        admin.call("DELETE", "/v1/status", "").expect(405, "no-such-route");
        admin.get("/v1/agents/a%00b").expect(400, "invalid");
        assertThat(admin.get("/v1/agents?limit=many").expect(400).at("/detail")).contains("limit", "many");
        assertThat(admin.get("/v1/agents?phase=asleep").expect(400).at("/detail"))
                .contains("paused");
        assertThat(admin.get("/v1/agents?hots=a").expect(400).at("/detail")).contains("hots", "host");
        admin.post("/v1/agents", "{'name':'odd','type':'Nothing'}").expect(422, "unknown-type");
        admin.post("/v1/agents", "{'name':'odd','type':'Meter','host':'nowhere'}")
                .expect(422, "unknown-host");
        admin.meter("taken");
        admin.post("/v1/agents", "{'name':'taken','type':'Meter'}").expect(409, "name-taken");
        assertThat(admin.order("/v1/bundles", "text").expect(400).at("/detail")).contains("not a jar");
        admin.order("/v1/drain", "{'hosts':['nowhere']}").expect(422, "unknown-host");
    }

    @Test
    void headIsAnsweredAsGetIs() {
        for (String path : List.of("/readyz", "/metrics", "/v1/agents/nobody", "/v1/agents?limit=many")) {
            Caller.Answer head = admin.call("HEAD", path, "");
            Caller.Answer get = admin.get(path);
            assertThat(head.status()).as(path).isEqualTo(get.status());
            assertThat(head.text()).isEmpty();
        }
    }

    @Test
    void aFeedIsReadByCursor() throws Exception {
        Caller reader = as(Identity.Role.READ, "historian");
        String feed = "/v1/feeds/agents?prefix=fed-&after=";
        String cursor = reader.get(feed + "end").expect(200).at("/cursor");
        admin.meter("fed-1");
        admin.meter("fed-2");

        Caller.Answer first = reader.get(feed + cursor + "&limit=1&wait=5");
        Caller.Answer second = reader.get(feed + first.at("/cursor") + "&wait=0");

        assertThat(List.of(first.at("/records/0/agent"), first.at("/more"))).containsExactly("fed-1", "true");
        assertThat(second.json().findValuesAsString("agent")).containsExactly("fed-2");
        assertThat(reader.get("/v1/feeds").at("/feeds/0/name")).isEqualTo("commands");
        reader.get(feed).expect(400, "invalid");
        reader.get("/v1/feeds/emits?after=" + cursor).expect(400, "invalid");
        assertThat(reader.get("/v1/feeds/outages").expect(400).at("/detail")).contains("emits");
    }

    @Test
    void aCursorThatIsTooLongForAUrlGoesInTheBody() throws Exception {
        Caller reader = as(Identity.Role.READ, "archivist");
        String feed = "/v1/feeds/agents?prefix=posted-&wait=5";
        String cursor = reader.post("/v1/feeds/agents", "{\"after\": \"end\"}")
                .expect(200)
                .at("/cursor");
        admin.meter("posted-1");
        String afterManyRestores = FeedCursor.encode(
                Feed.AGENTS,
                "",
                FeedCursor.decode(Feed.AGENTS, "", cursor).stream()
                        .map(at -> new FeedPosition(
                                at.offset(),
                                at.check(),
                                Collections.nCopies(10_000, new FeedPosition.Fork(1, at.offset(), at.check()))))
                        .toList());

        String resumed =
                reader.post(feed, "{\"after\": \"" + afterManyRestores + "\"}").at("/cursor");

        assertThat(afterManyRestores).hasSizeGreaterThan(32 << 10);
        assertThat(resumed).isEqualTo(cursor);
        assertThat(reader.post(feed, "{\"after\": \"" + resumed + "\"}").at("/records/0/agent"))
                .isEqualTo("posted-1");
    }

    @Test
    void anOperatorSkipsPoisonAndResolvesAnEffect() throws Exception {
        Caller ada = as(Identity.Role.ADMIN, "ada");
        String lane = ada.meter("troubled");
        String agent = "/v1/agents/troubled";
        ada.post(lane, "{'first':1,'messages':[{'kind':'Poison','value':0},{'kind':'Trip','value':0}]}")
                .expect(200);
        await(() -> ada.get(agent), seen -> seen.at("/phase").equals("paused"));
        await(() -> ada.get("/v1/status"), seen -> seen.at("/alerts").contains("troubled"));
        Caller.Answer diagnosis = ada.get(agent + "/diagnosis").expect(200);
        String id = diagnosis.at("/failure/id");
        assertThat(diagnosis.at("/failure/content/kind")).isEqualTo("Poison");
        assertThat(diagnosis.at("/failure/error")).contains("Meter.onMessage");
        ada.order(agent + "/retry", "").expect(409, "conflict");
        assertThat(ada.call(
                                "POST",
                                "/v1/retry",
                                ada.get("/v1/retry?prefix=troubled&error=cannot+read")
                                        .text()
                                        .getBytes(StandardCharsets.UTF_8))
                        .at("/agents/0/outcome"))
                .isEqualTo("failed");
        assertThat(ada.call(
                                "POST",
                                "/v1/retry",
                                ada.get("/v1/retry?prefix=troubled&error=another")
                                        .text()
                                        .getBytes(StandardCharsets.UTF_8))
                        .at("/agents"))
                .isEqualTo("[]");
        assertThat(ada.get("/v1/events?limit=10000").text())
                .contains("leader-elected", "\"kind\":\"paused\",\"subject\":\"troubled\"");
        ada.order(agent + "/skip", "").expect(400);
        ada.order(agent + "/skip", "{'id':'0000000000000000'}").expect(409, "conflict");
        ada.order(agent + "/skip", "{'id':'" + id + "'}").expect(204);
        ada.order(agent + "/skip", "{'id':'" + id + "'}").expect(204);
        ada.get(lane + "/1/reply").expect(410, "skipped");
        assertThat(ada.get(agent + "/failures/" + id).at("/content/value")).isEqualTo("0");
        String effect = await(
                        () -> ada.get(agent),
                        seen -> seen.at("/effects/0/unknown").equals("true"))
                .at("/effects/0/id");
        ada.order(agent + "/withdraw", "{'effect':'" + effect + "'}").expect(409, "conflict");
        assertThat(ada.get(agent + "/diagnosis").at("/commands/0/content/value"))
                .isEqualTo("open");
        ada.order(agent + "/resolve", "{'effect':'" + effect + "','acted':true}")
                .expect(204);
        ada.order(agent + "/pause", "").expect(204);
        ada.order(agent + "/resume", "").expect(204);
        assertThat(ada.order(agent + "/move", "{'host':'host-5'}").at("/host")).isEqualTo("host-5");
        assertThat(ada.get(agent).at("/effects")).isEqualTo("[]");
        ada.order(agent + "/retire", "").expect(204);
        ada.call("PUT", lane + "/3", NOTE).expect(410, "retired");
        Caller.Answer history =
                await(() -> ada.get(agent + "/history"), seen -> seen.text().contains("retired"));
        assertThat(history.json().findValuesAsString("topic"))
                .containsExactly("created", "recorded", "ended", "resolved", "retired");
        assertThat(ada.get("/v1/why?device=b-1&agent=troubled").at("/commands/0/outcomes/1/details/detail"))
                .isEqualTo("resolved by ada");
        assertThat(admin.get("/v1/audit")
                        .json()
                        .get("entries")
                        .valueStream()
                        .filter(entry -> entry.get("operator").stringValue().equals("ada"))
                        .map(entry -> entry.get("action").stringValue()))
                .containsSubsequence("retire", "pause", "skip");
    }

    @Test
    void aCallerCanDoOnlyWhatItsCertificateAllows() throws Exception {
        String adminsLane = admin.meter("guarded");
        Caller reader = as(Identity.Role.READ, "rita");
        reader.get("/v1/agents/guarded/state").expect(200);
        reader.post("/v1/lanes", "{'agent':'guarded'}").expect(403, "denied");
        Caller sender = as(Identity.Role.SEND, "sam");
        sender.call("PUT", sender.lane("guarded") + "/1", NOTE).expect(201);
        sender.call("PUT", adminsLane + "/1", NOTE).expect(403, "denied");
        sender.post("/v1/lanes", "{'agent':'guarded','sender':'admin'}").expect(403, "denied");
        for (String order : List.of("/v1/agents/guarded/pause", "/v1/bundles", "/v1/bundles/0/activate")) {
            sender.post(order, "").expect(403, "denied");
        }
        sender.post("/v1/drain", "{'region':'region-1'}").expect(403, "denied");
        new Caller(grid.gateways().getFirst(), grid.folder.credentials("host-1"))
                .get("/v1/status")
                .expect(403);
        new Caller(grid.gateways().getFirst(), grid.folder.credentials("server-2"))
                .get("/v1/status")
                .expect(403);

        admin.post("/v1/revocations", "{'kind':'client','name':'rita'}").expect(204);
        await(() -> reader.get("/v1/status"), seen -> seen.status() == 401);
        reader.get("/metrics").expect(401);
    }

    @Test
    void aRevocationThatWouldMissWhoeverWasMeantIsRefused() {
        admin.post("/v1/revocations", "{'kind':'client','name':''}").expect(400);
        admin.post("/v1/revocations", "{'kind':'client','name':'host-1'}").expect(409, "conflict");
        admin.post("/v1/revocations", "{'kind':'host','name':'server-1'}").expect(409, "conflict");
        admin.post("/v1/revocations", "{'kind':'host','name':'hots-1'}").expect(409, "conflict");
        String stray = "{'kind':'server','name':'never-added'}";
        admin.post("/v1/revocations", stray).expect(409, "conflict");

        admin.post("/v1/revocations?confirm=true", stray).expect(204);
        admin.post("/v1/revocations", stray).expect(204);
        await(() -> admin.get("/v1/revoked-servers"), seen -> seen.toString().contains("never-added"));
    }

    @Test
    void aQueryThatCannotBeDecodedIsRefused() throws Exception {
        try (Socket socket = connect("admin")) {
            socket.getOutputStream()
                    .write("GET /v1/agents?prefix=50% HTTP/1.1\r\nHost: localhost\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));

            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 400");
        }
    }

    @Test
    void aParameterOrFieldThatWouldBeIgnoredIsRefused() {
        admin.meter("heedful");
        String agent = "/v1/agents/heedful";

        admin.get("/v1/agents?host=host-0&host=host-1").expect(400);
        admin.order("/v1/agents", "{'name':'untagged','type':'Meter'}").expect(400);
        admin.get("/v1/agents/untagged").expect(404);
        admin.get("/v1/agents?tag=a%3D1&tag=b%3D2").expect(200);
        admin.order(agent + "/retire", "{'dryRun':true}").expect(400);
        admin.order(agent + "/pause", "{ }").expect(204);
    }

    private static Socket connect(String caller) throws Exception {
        String gateway = grid.gateways().getLast();
        return Credentials.load(grid.folder.credentials(caller))
                .sslContext()
                .getSocketFactory()
                .createSocket(Names.hostOf(gateway), Names.portOf(gateway));
    }

    @Test
    void aRoleIsCheckedBeforeTheBodyIsRead() throws Exception {
        Caller reader = as(Identity.Role.READ, "rolf");

        for (String path : List.of("/v1/lanes", "/v1/agents", "/v1/drain", "/v1/revocations")) {
            reader.post(path, "not JSON").expect(403, "denied");
        }
    }

    @Test
    void anUploadEndsWhenItsCallerIsRevoked() throws Exception {
        Caller leaver = as(Identity.Role.ADMIN, "leaver");
        byte[] body = "{\"name\":\"too-late\",\"type\":\"Meter\"}".getBytes(StandardCharsets.UTF_8);
        try (Socket upload = connect("leaver")) {
            upload.getOutputStream()
                    .write(("POST /v1/agents HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: "
                                    + body.length + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            var answer = new BufferedReader(new InputStreamReader(upload.getInputStream(), StandardCharsets.UTF_8));
            assertThat(answer.readLine()).contains("100");
            admin.post("/v1/revocations", "{'kind':'client','name':'leaver'}").expect(204);
            await(() -> leaver.get("/v1/whoami"), seen -> seen.status() == 401);

            upload.getOutputStream().write(body);

            assertThat(answer.lines().filter(line -> line.startsWith("HTTP")).findFirst())
                    .hasValue("HTTP/1.1 401 Unauthorized");
        }
        admin.get("/v1/agents/too-late").expect(404);
    }

    @Test
    void strangersAndOtherSitesGetOnlyHealth() throws Exception {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(
                null,
                new TrustManager[] {
                    Credentials.load(grid.folder.credentials("admin")).trustManager()
                },
                null);
        Caller stranger = new Caller(grid.gateways().getFirst(), tls);
        stranger.get("/healthz").expect(200);
        stranger.get("/v1/status").expect(401, "unauthenticated");
        stranger.get("/metrics").expect(401, "unauthenticated");
        admin.call("POST", "/v1/drain", "{'region':'region-1'}", "Origin", "https://elsewhere.example")
                .expect(403);
        admin.call(
                        "GET",
                        "/v1/whoami",
                        "",
                        "Origin",
                        "https://" + grid.gateways().getFirst())
                .expect(200);
    }

    @Test
    void devicesAreAssignedMovedAndListedInPages() throws Exception {
        admin.order("/v1/devices/assign", "{'host':'host-0','devices':['zz-1','zz-2']}")
                .expect(204);
        admin.order("/v1/devices/assign", "{'host':'host-1','devices':['zz-2']}")
                .expect(409, "conflict");
        admin.order("/v1/devices/assign", "{'host':'host-1','devices':['zz-2'],'move':true}")
                .expect(204);
        admin.order("/v1/devices/assign", "{'host':'host-1','devices':[]}").expect(400);

        assertThat(admin.get("/v1/devices?after=zz&limit=1").at("/next")).isEqualTo("zz-1");
        assertThat(admin.get("/v1/devices?after=zz-1").at("/devices/0/host")).isEqualTo("host-1");
        admin.order("/v1/devices/unassign", "{'devices':['zz-1','zz-2']}").expect(204);
        assertThat(admin.get("/v1/devices?after=zz").text()).doesNotContain("zz-");
    }

    @Test
    void releasesAreCountedAndListedAndALevelThatNobodyHasIsRefused() throws Exception {
        int level = Release.CURRENT.newest();
        assertThat(admin.get("/v1/upgrade").at("/level")).isEqualTo("" + level);
        assertThat(admin.get("/v1/upgrade/processes?after=server:&limit=1").at("/next"))
                .isEqualTo("server:server-0");
        assertThat(admin.get("/v1/upgrade/processes?after=server:server-0").at("/processes/0/release/name"))
                .isEqualTo(Release.CURRENT.name());
        assertThat(admin.get("/v1/upgrade/processes?behind=true").text()).doesNotContain("server-0");

        admin.order("/v1/upgrade/finalize", "{'level':" + level + "}").expect(200);
        admin.order("/v1/upgrade/finalize", "{'level':" + (level + 1) + "}").expect(409, "conflict");
        admin.order("/v1/upgrade/finalize", "{'level':-1}").expect(400);
    }

    @Test
    void hostsAreListedAndTheLayoutIsShownAndOrdered() {
        assertThat(admin.get("/v1/hosts?text=host-&limit=2").expect(200).at("/next"))
                .isEqualTo("host-1");
        assertThat(admin.get("/v1/hosts?name=host-3").at("/matches")).isEqualTo("1");
        admin.get("/v1/hosts?state=asleep").expect(400);
        assertThat(admin.get("/v1/status?brief=true").at("/layout/groupSize")).isEqualTo("3");

        admin.order("/v1/group-size", "{'size':3}").expect(202);
        admin.order("/v1/group-size", "{'size':7}").expect(400);
        assertThat(admin.order("/v1/quorum", "{'kind':'near'}").expect(400).at("/detail"))
                .contains("loses acknowledged mail", "acceptLoss");
        assertThat(admin.order("/v1/quorum", "{'kind':'near','acceptLoss':true}")
                        .expect(400)
                        .at("/detail"))
                .contains("one machine");
    }

    @Test
    void membershipChanges() throws Exception {
        admin.order("/v1/hosts", "{'hosts':[{'name':'extra','region':'region-1','machine':'local'}]}")
                .expect(204);
        await(() -> admin.get("/v1/status"), seen -> seen.at("/hosts").contains("extra"));
        admin.order("DELETE", "/v1/hosts/extra", "").expect(409, "conflict");
        admin.order("/v1/drain", "{'hosts':['extra']}").expect(202);
        await(() -> admin.get("/v1/drain"), seen -> seen.at("/safe").equals("true"));
        admin.order("DELETE", "/v1/hosts/extra", "").expect(204);
        String address = Ports.free(1).getFirst();
        admin.order(
                        "/v1/servers",
                        "{'name':'spare','address':'" + address
                                + "','region':'region-1','machine':'local','site':'annex'}")
                .expect(204);
        await(() -> admin.get("/v1/status"), seen -> seen.at("/servers").contains("annex"));
        admin.order("DELETE", "/v1/servers/spare", "").expect(202);
        await(() -> admin.get("/v1/status"), seen -> !seen.text().matches(".*\"(extra|spare)\".*"));
        assertThat(admin.get("/v1/bundles").at("/active")).isEqualTo("1");
    }

    @Test
    void serversMetricsAddUpToTheCluster() {
        String lane = admin.meter("counted");
        admin.call("PUT", lane + "/1", NOTE).expect(201);
        admin.get(lane + "/1/reply").expect(200);
        List<Caller> servers = grid.gateways().stream()
                .map(address -> new Caller(address, grid.folder.credentials("admin")))
                .toList();
        List<String> lines = await(
                () -> servers.stream()
                        .flatMap(server ->
                                server.get("/metrics").expect(200).text().lines())
                        .toList(),
                seen -> sum(seen, "hopmail_message_latency_seconds_count") >= 1
                        && sum(seen, "hopmail_hosts\\{.*state=\"up\"") == 6);
        assertThat(sum(lines, "hopmail_member_up"))
                .isEqualTo(3 * grid.folder.map().groups().size());
        assertThat(sum(lines, "hopmail_messages_applied_total")).isPositive();
        assertThat(sum(lines, "hopmail_http_request_duration_seconds_count")).isPositive();
        assertThat(sum(lines, "jvm_memory_used_bytes")).isPositive();
        for (Counter counter : Counter.values()) {
            assertThat(lines).contains("# HELP hopmail_" + counter.metric() + "_total " + counter.help());
        }
        assertThat(lines)
                .anyMatch(line ->
                        line.startsWith("hopmail_effects_finished_total{") && line.contains("outcome=\"refused\""));
        assertThat(lines).noneMatch(line -> line.contains("\"counted\"") || line.contains("/counted"));
    }

    @Test
    void prometheusAcceptsTheMetricsAndTheExampleRules() throws Exception {
        assumeTrue(
                !grid.run(grid.home, "bash", "-c", "command -v promtool || true")
                        .isEmpty(),
                "needs promtool");
        List<Caller> servers = new ArrayList<>();
        for (String gateway : grid.gateways()) {
            servers.add(new Caller(gateway, grid.folder.credentials("admin")));
        }
        // As Prometheus does, since only a depot's leader has some metrics, and only the roster's has others.
        List<String> pages = await(
                () -> servers.stream()
                        .map(server -> server.get("/metrics").text())
                        .toList(),
                seen -> Stream.of("hopmail_hosts{", "hopmail_device_locks{")
                        .allMatch(String.join("\n", seen)::contains));
        for (String page : pages) {
            Files.write(
                    grid.home.resolve("scraped"),
                    page.lines().filter(line -> line.contains("hopmail_")).toList());
            assertThat(grid.run(grid.home, "bash", "-c", "promtool check metrics < scraped"))
                    .isEmpty();
        }
        String scraped = String.join("\n", pages);
        Path rules = Path.of("../docs/alerts.yml").toAbsolutePath();
        assertThat(grid.run(grid.home, "promtool", "check", "rules", rules.toString()))
                .contains("SUCCESS");
        // hopmail_alerts exists only while something is wrong.
        assertThat(Pattern.compile("hopmail_(?!alerts)\\w+")
                        .matcher(Files.readString(rules))
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(scraped).containsPattern("(?m)^" + name.group() + "[{ ]"));
    }

    private static double sum(List<String> lines, String series) {
        return lines.stream()
                .filter(line -> line.matches(series + "[{} ].*"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    @Test
    void certificatesNearTheirEndRaiseAnAlertUntilTheyAreRenewed() {
        List<Identity> expiring =
                List.of(new Identity(Identity.Role.SERVER, "server-0"), new Identity(Identity.Role.HOST, "host-1"));
        for (Identity identity : expiring) {
            KeyPair keys = Credentials.newKeyPair();
            Authority authority = grid.folder.authority();
            X509Certificate brief =
                    authority.sign(identity, keys.getPublic(), List.of("127.0.0.1"), Duration.ofDays(20));
            Credentials.save(
                    grid.folder.credentials(identity.name()), authority.certificate(), brief, keys.getPrivate());
        }
        double end =
                Credentials.load(grid.folder.credentials("server-0")).expiry().getEpochSecond();

        Grid.await(
                () -> admin.get("/v1/status").at("/alerts"),
                alerts -> alerts.matches(".*host-1[^}]*certificate ends at.*"));
        Grid.await(
                () -> admin.get("/metrics").text(),
                text -> text.contains("hopmail_certificate_expiry_timestamp_seconds " + end));

        expiring.forEach(identity -> grid.folder
                .authority()
                .issue(identity, List.of("127.0.0.1"), grid.folder.credentials(identity.name())));
        Grid.await(() -> admin.get("/v1/status").at("/alerts"), alerts -> !alerts.contains("certificate"));
        assertThat(new OwnMembers("server-0", grid.folder.map(), List.of(), Instant.EPOCH, Instant.EPOCH).obstacles())
                .singleElement()
                .asString()
                .contains("certificate expired");
    }
}
