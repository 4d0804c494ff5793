package dev.hopmail.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
    @Test
    @Timeout(300)
    void killsAHostMidHopBalancesTheLedgerAndLeavesNothingRunning() {
        List<ProcessHandle> before = ProcessHandle.current().descendants().toList();
        StringWriter out = new StringWriter();
        StringWriter story = new StringWriter();

        int exit = Main.commandLine("demo")
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(story, true))
                .execute("demo");

        assertThat(exit).as("%s%s", story, out).isZero();
        assertThat(story.toString()).contains("Killed host-", "answers from host-");
        assertThat(out.toString())
                .containsPattern("client to agent +2400 +2400 +2400 +0 +0 +0")
                .containsPattern("agent to agent +2400 +2400 +2400 +0 +0 +0")
                .containsPattern("breaker operations +240 +240 +240 +0 +0 +0");
        assertThat(ProcessHandle.current().descendants()).isSubsetOf(before);
    }
}
