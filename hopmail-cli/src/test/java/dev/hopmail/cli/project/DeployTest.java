package dev.hopmail.cli.project;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.agent.Cli;
import dev.hopmail.cli.agent.Scribe;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Sender;
import dev.hopmail.core.client.ClientNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class DeployTest {
    private static final List<String> METERS =
            IntStream.range(0, 12).mapToObj(i -> "meter-" + i).toList();

    private final Map<String, Integer> answeredBy = new ConcurrentHashMap<>();
    private final AtomicBoolean loading = new AtomicBoolean(true);

    @Test
    void upgradesAndRollsBackUnderLoadAndNeverResetsState(@TempDir Path folder) throws Exception {
        try (Cli cli = new Cli(folder, Map.of());
                ClientNode client = cli.cluster().connect()) {
            assertThat(cli.ok("deploy", cli.jar(Release1.class))).contains("Version 1 is active", "Meter");
            METERS.forEach(name -> client.create(name, "Meter").join());
            Sender sender = client.sender("admin/load");

            CompletableFuture<Integer> load =
                    CompletableFuture.supplyAsync(() -> load(sender), task -> new Thread(task).start());
            awaitRelease(1, load);
            cli.ok("deploy", cli.jar(Release2.class));
            awaitRelease(2, load);
            assertThat(cli.ok("deploy", "--rollback")).contains("Version 1 is active");
            awaitRelease(1, load);
            loading.set(false);
            int sent = load.join();
            METERS.forEach(name -> assertThat(count(client, name)).isEqualTo(new Release1.Count(sent, 0)));

            unreadableStatePausesAndSurvives(cli, client, sender, sent);

            assertThat(cli.fails("deploy", cli.jar(Scribe.class))).contains("lacks Meter", "--drop-types");
            assertThat(cli.ok("deploy", cli.jar(Release2.class))).contains("Version 2 is active");
            assertThat(cli.ok("deploy", "--list"))
                    .containsPattern("1 +previous")
                    .containsPattern("2 +active");

            aCanaryHoldsOffRollbacksUntilItIsWithdrawn(cli);
            aVersionThatLacksAnAwaitedStepIsRefused(cli, client, sender);
        } finally {
            loading.set(false);
        }
    }

    private static void aVersionThatLacksAnAwaitedStepIsRefused(Cli cli, ClientNode client, Sender sender)
            throws Exception {
        assertThat(cli.fails("deploy", cli.jar(AskingRelease.class), "--canary", "10", "--no-wait"))
                .contains("the same steps", "Meter.answered(Turn, Answer)");
        cli.ok("deploy", cli.jar(AskingRelease.class));
        String host = client.locate("meter-0").join().host();
        awaitBundle(client, sender, host, AskingRelease.NUMBER);
        sender.ask("meter-0", "nobody").join();

        assertThat(cli.fails("deploy", "--rollback")).contains("lacks the step Meter.answered", "meter-0");
        assertThat(cli.fails("deploy", cli.jar(Release2.class))).contains("lacks the step", "--drop-steps");
        assertThat(cli.ok("deploy", "--rollback", "--drop-steps")).contains("Version 1 is active");
    }

    private void aCanaryHoldsOffRollbacksUntilItIsWithdrawn(Cli cli) throws Exception {
        String jar = cli.jar(Release1.class);
        assertThat(cli.fails("deploy", jar, "--canary", "10", "--no-wait", "--unchecked", ""))
                .contains("--unchecked must not be empty");
        assertThat(cli.ok("deploy", jar, "--canary", "10", "--no-wait")).contains("version 1 runs on 10%");
        assertThat(cli.fails("deploy", "--rollback")).contains("is being tried");
        cli.ok("deploy", "--withdraw");
        assertThat(cli.ok("deploy", "--rollback")).contains("Version 1 is active");
    }

    private void unreadableStatePausesAndSurvives(Cli cli, ClientNode client, Sender sender, int sent)
            throws Exception {
        String host = client.locate("meter-0").join().host();
        cli.ok("deploy", cli.jar(Release3.class));
        awaitBundle(client, sender, host, 3);

        assertThat(sender.send("meter-0", new Release1.Tick(sent + 1, host))
                        .join()
                        .acknowledged())
                .isTrue();
        Cli.until(() -> client.inspect("meter-0").join().phase() == AgentInfo.Phase.PAUSED);
        assertThat(cli.ok("inspect", "meter-0")).contains("\"last\":" + sent, "Release3$Count");

        cli.ok("deploy", "--rollback");
        awaitBundle(client, sender, host, 1);
        assertThat(cli.ok("retry", "meter-0")).contains("passed");
        assertThat(count(client, "meter-0")).isEqualTo(new Release1.Count(sent + 1, 0));
    }

    /** Asks new agents, which have no state to misread, until that release answers. */
    private static void awaitBundle(ClientNode client, Sender sender, String host, int release) throws Exception {
        Cli.until(() -> {
            String probe = "probe-" + UUID.randomUUID();
            client.create(probe, "Meter", host, null).join();
            return sender.ask(probe, new Release1.Tick(1, host))
                            .join()
                            .orElseThrow()
                            .as(Integer.class)
                    == release;
        });
    }

    /** Keeps ten messages in flight to each meter, and returns how many each was sent. */
    private int load(Sender sender) {
        int number = 0;
        while (loading.get()) {
            List<CompletableFuture<?>> inFlight = new ArrayList<>();
            for (int i = 0; i < 10; i++) {
                number++;
                for (String name : METERS) {
                    inFlight.add(sender.ask(name, new Release1.Tick(number, "host-" + number % 3))
                            .thenAccept(reply ->
                                    answeredBy.put(name, reply.orElseThrow().as(Integer.class))));
                }
            }
            inFlight.forEach(CompletableFuture::join);
        }
        return number;
    }

    private void awaitRelease(int release, CompletableFuture<Integer> load) throws InterruptedException {
        Cli.until(() -> load.isDone() || METERS.stream().allMatch(name -> answeredBy.getOrDefault(name, 0) == release));
        assertThat(load).isNotDone();
    }

    private static Release1.Count count(ClientNode client, String name) {
        return client.read(name).join().get(Release1.Meter.COUNT).orElseThrow();
    }
}
