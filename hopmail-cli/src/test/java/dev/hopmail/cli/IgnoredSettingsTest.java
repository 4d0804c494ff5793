package dev.hopmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.runtime.cluster.ClusterFile;
import dev.hopmail.runtime.cluster.MachinesFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A setting is obeyed or refused. */
class IgnoredSettingsTest {
    @TempDir
    Path folder;

    private String refusal(String... words) {
        String[] arguments = Stream.concat(
                        Stream.of(words),
                        Stream.of("--dir", folder.resolve("cluster").toString()))
                .toArray(String[]::new);
        StringWriter err = new StringWriter();
        assertThat(Main.commandLine(arguments).setErr(new PrintWriter(err)).execute(arguments))
                .isEqualTo(2);
        return err.toString();
    }

    private String refusalOfMachines(String settings, String name) throws IOException {
        String toml = settings + "\n[[machine]]\nname = '" + name + "'\nregion = 'north'\nservers = 3\nhosts = 1\n";
        return refusal(
                "init",
                "--dry-run",
                Files.writeString(folder.resolve("machines.toml"), toml).toString());
    }

    @Test
    void anEmptyValueWidensNoOrderOrFilter() {
        assertThat(refusal("unlock", "host-1", "", "--write-off")).contains("DEVICE must not be empty");
        assertThat(refusal("retry", "--type", "Relay", "--prefix", "")).contains("--prefix must not be empty");
        assertThat(refusal("why", "--device=")).contains("--device must not be empty");
        assertThat(refusal("agents", "--after", "")).doesNotContain("must not be empty");
    }

    @Test
    void aKeyHasOneValue() {
        assertThat(refusal("feeds", "--keep", "commands=900", "--keep", "commands=1"))
                .contains("--keep gives commands two values");
        assertThat(refusal("feeds", "--keep", "commands=9", "--keep", "commands=9"))
                .doesNotContain("two values");
    }

    @Test
    void anOptionThatItsCommandWouldNotReadIsRefused() {
        String[] arguments = {"backup", "--keep", "3", "list", folder.toString()};
        assertThatThrownBy(() ->
                        IgnoredSettings.refuseIn(Main.commandLine(arguments).parseArgs(arguments)))
                .hasMessageContaining("--keep belongs to");
        assertThat(refusal("deploy", "--rollback", "--drop-types")).contains("--drop-types goes with a jar");
    }

    @Test
    void aVariableThatWouldFallBackIsRefused() {
        assertThatThrownBy(() -> IgnoredSettings.refuseIn(Map.of("HOPMAIL_LOG", "verbose")))
                .hasMessageContaining("HOPMAIL_LOG");
        assertThatThrownBy(() -> IgnoredSettings.refuseIn(Map.of("HOPMAIL_DIR", "")))
                .hasMessageContaining("HOPMAIL_DIR");
        IgnoredSettings.refuseIn(Map.of("HOPMAIL_LOG", "DEBUG"));
    }

    @Test
    void aFileSettingIsNotRoundedMergedOrSkipped() throws IOException {
        assertThat(refusalOfMachines("replace_after = '0s'", "core")).contains("replace_after must be");
        assertThat(refusalOfMachines("replace_after = '1500ms'", "core")).contains("whole seconds");
        assertThat(refusalOfMachines("accept_loss = 'yes'", "core")).contains("true or false");
        assertThat(refusalOfMachines("[connectors.breakers]", "core")).contains("has no settings");
        assertThat(refusalOfMachines("[connectors.b]\n'points.a' = '1'\npoints.a = '2'", "core"))
                .contains("b.points.a is set twice");
        assertThat(refusalOfMachines("", "0.0.0.0")).contains("not an address");
    }

    @Test
    void aClusterFileThatDeniesADrillIsNotTakenForOne() throws IOException {
        Path toml = Files.writeString(
                folder.resolve("machines.toml"),
                "[[machine]]\nname = 'core'\nregion = 'north'\nservers = 3\nhosts = 1\n");
        Path file = Files.createDirectory(folder.resolve("cluster")).resolve("cluster.toml");
        Files.writeString(
                file, "drill = 'no'\n" + MachinesFile.plan(toml, List.of()).toToml());

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("drill must be");
    }

    @Test
    void aHostTakesNoTuningThatOnlyServersRead() {
        assertThat(refusal("host", "host-0", "--seeds=127.0.0.1:1", "--tuning", "hostSilenceMillis=3000"))
                .contains("give hostSilenceMillis to the servers");
    }

    @Test
    void aBudgetForGatheringThatWindowsWouldTakeForAQueueIsRefused() {
        assertThat(refusal("server", "server-0", "--tuning", "gatherMillis=251"))
                .contains("gatherMillis must be at most 250");
    }

    @Test
    void aHostWithSeedsStillReadsItsClusterFilesConnectors() throws IOException {
        Path toml = Files.writeString(
                folder.resolve("machines.toml"),
                "[connectors.rtu]\ntype = 'smoke-signals'\n[[machine]]\nname = 'core'\nregion = 'north'\nservers = 3\nhosts = 1\n");
        Files.writeString(
                Files.createDirectory(folder.resolve("cluster")).resolve("cluster.toml"),
                MachinesFile.plan(toml, List.of()).toToml());

        assertThat(refusal("host", "host-0", "--seeds=127.0.0.1:1")).contains("rtu");
    }
}
