package dev.hopmail.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
class AgentCommandsTest {
    private static final AtomicInteger POSTS = new AtomicInteger();
    private static HttpServer device;
    private static Cli cli;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        device = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (POSTS.incrementAndGet() > 1) {
                exchange.sendResponseHeaders(200, -1);
            }
            exchange.close();
        });
        device.start();
        cli = new Cli(
                folder,
                Map.of("hook.url", "http://127.0.0.1:" + device.getAddress().getPort(), "hook.devices", "pump, valve"));
        cli.ok("deploy", cli.jar(Scribe.class));
    }

    @AfterAll
    static void stop() {
        device.stop(0);
        cli.close();
    }

    @Test
    void anAgentFindsHostsByTheirDevices() throws InterruptedException {
        cli.ok("spawn", "finder", "Scribe");

        Cli.until(() -> cli.ok("send", "finder", "Find", say("valve"), "--wait").contains("host-0 host-1 host-2"));
        assertThat(cli.ok("send", "finder", "Find", say("pipe"), "--wait")).doesNotContain("host-");

        assertThat(cli.ok("devices", "list")).containsPattern("valve +- +host-0, host-1, host-2");
        cli.ok("devices", "assign", "host-1", "valve");
        assertThat(cli.fails("devices", "assign", "host-2", "valve")).contains("assigned to host-1", "--move");
        assertThat(cli.ok("devices", "list")).containsPattern("valve +host-1 +host-0");
        cli.ok("devices", "unassign", "valve");
    }

    @Test
    void aBroadcastReachesEachTaggedAgentOnce() {
        for (String name : List.of("recloser-1", "recloser-2")) {
            cli.ok("spawn", name, "Scribe");
            cli.ok("send", name, "Join", say("12"), "--wait");
        }
        String[] storm = {"broadcast", "--id", "storm-7", "--tag", "feeder=12", "Say", say("brace"), "--wait"};

        assertThat(cli.ok("agents", "--tag", "feeder=12", "--names").lines())
                .containsExactly("recloser-1", "recloser-2");
        assertThat(cli.ok("agents", "--tag", "feeder=13")).contains("No agent matches");
        assertThat(cli.fails("broadcast", "--id", "storm-7", "Say")).contains("--all");
        assertThat(cli.fails("broadcast", "--id", "storm-7", "--tag", "feeder=12", "--region", "", "Say"))
                .contains("region");
        assertThat(cli.fails("broadcast", "--id", "storm-7")).contains("no broadcast has the id");
        assertThat(cli.ok(storm)).contains("reached 2 of 2");
        assertThat(cli.ok(storm)).isEqualTo(cli.ok("broadcast", "--id", "storm-7"));
        assertThat(cli.ok("send", "recloser-2", "Say", say("!"), "--wait")).contains(say("brace!"));
    }

    @Test
    void aDrainSaysWhatItParksAndTheHostCannotBeRemoved() {
        cli.ok("spawn", "rooted", "Scribe", "--host", "host-2");
        cli.ok("send", "rooted", "Stay", say(""), "--wait");
        try {
            assertThat(cli.ok("drain", "host-2")).contains("Safe to switch off", "Parked there: 1 agent ");
            assertThat(cli.ok("agents", "--phase", "parked")).containsPattern("rooted +Scribe +host-2");
            assertThat(cli.fails("hosts", "remove", "host-2")).contains("parked agents (1)");
            cli.ok("send", "rooted", "Say", say("kept"));
        } finally {
            cli.ok("drain", "host-2", "--undo");
        }
        assertThat(cli.ok("send", "rooted", "Say", say("!"), "--wait")).contains("kept!");
    }

    @Test
    void spawnsSendsMovesInspectsAndRetires() {
        assertThat(cli.ok("spawn", "Île 1", "Scribe", "Say", say("a"), "--host", "host-0"))
                .contains("on host-0");
        assertThat(cli.ok("move", "Île 1", "host-2")).contains("is on host-2");
        assertThat(cli.ok("send", "Île 1", "Say", say("é"), "--wait")).contains("Say " + say("aé"));

        JsonNode inspection = cli.json("inspect", "Île 1");
        assertThat(inspection.at("/state/heard").asString()).isEqualTo("aé");
        assertThat(inspection.at("/agent/trail").findValuesAsString("host")).containsExactly("host-0", "host-2");
        assertThat(inspection.at("/agent/lanes").asInt()).isZero();

        cli.ok("retire", "Île 1");
        assertThat(cli.fails("send", "Île 1", "Say", say("b"))).contains("retired");
        assertThat(cli.fails("spawn", "Île 1", "Scribe")).contains("an earlier try", "choose another");
    }

    @Test
    void aLaneWhoseNameIsTooLongIsBadInput() {
        assertThat(cli.run("send", "anyone", "Say", say("a"), "--lane", "x".repeat(300), "--number", "1")
                        .exit())
                .isEqualTo(2);
    }

    @Test
    void aNumberedSendIsSafeToRunAgain() {
        cli.ok("spawn", "twice", "Scribe");
        String[] send = {"send", "twice", "Say", say("a"), "--lane", "job", "--number", "1", "--wait"};

        assertThat(cli.json(send).get("status").asString()).isEqualTo("saved");
        JsonNode again = cli.json(send);

        assertThat(again.get("status").asString()).isEqualTo("duplicate");
        assertThat(again.at("/reply/value/text").asString()).isEqualTo("a");
        assertThat(cli.fails("send", "twice", "Say", say("b"), "--lane", "job", "--number", "1"))
                .contains("a new --number");
        assertThat(cli.fails("send", "twice", "Say", say("b"), "--lane", "job", "--number", "5"))
                .contains("next number is 2");
        assertThat(cli.ok("send", "twice", "Say", say("c"), "--wait")).contains(say("ac"));
    }

    @Test
    void aPausedAgentKeepsItsMail() {
        cli.ok("spawn", "resting", "Scribe");
        cli.ok("pause", "resting");
        cli.ok("send", "resting", "Say", say("a"));
        assertThat(cli.json("inspect", "resting").at("/agent/mailbox").asInt()).isEqualTo(1);

        cli.ok("resume", "resting");

        assertThat(cli.ok("send", "resting", "Say", say("b"), "--wait")).contains(say("ab"));
    }

    @Test
    void aFailingMessageIsShownHarmlesslyRetriedAndSkippedOnTheRecord() throws InterruptedException {
        String hostile = "\\u001b[2J\\u009b31m\\u202eboom";
        cli.ok("spawn", "poisoned", "Scribe", "Say", say(hostile));

        List<String> shown = List.of(
                cli.fails("send", "poisoned", "Fail", say(hostile), "--wait"),
                cli.ok("inspect", "poisoned"),
                cli.ok("inspect", "poisoned", "--json"),
                cli.ok("agents", "poisoned", "--phase", "paused"),
                cli.fails("retry", "poisoned"));

        assertThat(shown)
                .allSatisfy(text -> assertThat(text).contains("poisoned").doesNotContain("\u001b", "\u009b", "\u202e"));
        assertThat(shown.get(1)).contains("boom", "hopmail skip poisoned");
        assertThat(shown.get(4)).contains("failed again");

        assertThat(shown.get(1)).contains("Fail {", "Scribe.onMessage");
        Cli.Run status = cli.run("status");
        assertThat(status.exit()).isEqualTo(1);
        assertThat(status.out()).contains("poisoned").doesNotContain("is healthy");
        assertThat(cli.ok("events", "poisoned"))
                .containsPattern("paused +poisoned")
                .doesNotContain("\u001b", "\u202e");
        assertThat(cli.fails("retry", "--prefix", "poisoned")).contains("1 did not pass");

        String id = cli.json("inspect", "poisoned").at("/diagnosis/failure/id").asString();
        cli.ok("skip", "poisoned", id);
        cli.ok("skip", "poisoned", id);
        assertThat(cli.ok("inspect", "poisoned", "--failure", id)).contains("boom");
        assertThat(cli.ok("send", "poisoned", "Say", say("!"), "--wait")).contains("boom!");
        assertThat(cli.ok("audit", "poisoned")).containsPattern("admin +skip +poisoned +" + id);
        cli.ok("resend", "poisoned", id);
        Cli.until(() -> cli.ok("inspect", "poisoned").contains("hopmail skip poisoned " + id));
    }

    @Test
    void anUnknownOutcomeHoldsTheDeviceUntilItIsResolved() throws InterruptedException {
        cli.ok("spawn", "keeper", "Scribe", "Operate", say("breaker"));
        cli.ok("send", "keeper", "Operate", say("breaker"), "--wait");
        Cli.until(() -> cli.ok("inspect", "keeper").contains("hopmail resolve keeper"));
        assertThat(POSTS).hasValue(1);
        cli.ok("send", "keeper", "Operate", say("breaker"), "--wait");
        cli.ok(
                "withdraw",
                "keeper",
                cli.json("inspect", "keeper").at("/agent/effects/2/id").asString());
        assertThat(cli.ok("audit", "keeper")).containsPattern("admin +withdraw +keeper");

        cli.ok(
                "resolve",
                "keeper",
                cli.json("inspect", "keeper").at("/agent/effects/0/id").asString(),
                "--acted");

        Cli.until(() ->
                cli.json("inspect", "keeper").at("/agent/unfinishedEffects").asInt() == 0);
        assertThat(POSTS).hasValue(2);
    }

    @Test
    void listsByFilterAndPage() {
        IntStream.range(0, 5).forEach(i -> cli.ok("spawn", "page-" + i, "Scribe", "--host", "host-" + i % 3));

        JsonNode first = cli.json("agents", "page-", "--limit", "3");
        JsonNode second = cli.json(
                "agents", "page-", "--limit", "2", "--after", first.get("next").asString());

        assertThat(first.findValuesAsString("name")).containsExactly("page-0", "page-1", "page-2");
        assertThat(second.findValuesAsString("name")).containsExactly("page-3", "page-4");
        assertThat(second.get("next").isNull()).isTrue();
        assertThat(cli.json("agents", "page-", "--host", "host-1").findValuesAsString("name"))
                .containsExactly("page-1", "page-4");
    }

    @Test
    void errorsSayWhatToDoNext() {
        assertThat(cli.fails("inspect", "nobody")).contains("nobody", "hopmail agents");
        assertThat(cli.fails("spawn", "x", "Nothing")).contains("Nothing", "hopmail deploy");
        assertThat(cli.fails("spawn", "x", "Scribe", "--host", "nowhere")).contains("nowhere", "hopmail status");
        assertThat(cli.fails("send", "x", say("a"))).contains("simple name of its class");
    }

    private static String say(String text) {
        return "{\"text\":\"" + text + "\"}";
    }
}
