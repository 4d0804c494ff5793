package dev.hopmail.cli.cluster;

import dev.hopmail.connectors.iec104.SimulatedOutstation;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "outstation",
        description = {
            "Run a simulated IEC 60870-5-104 station on this machine, for tests.",
            "It prints each operation, and takes these lines on standard input: " + OutstationCommand.LINES + "."
        })
public final class OutstationCommand implements Callable<Integer> {
    static final String LINES = "set NAME VALUE, refuse NAME, jam NAME, mute NAME, disconnect";

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--port", paramLabel = "PORT", description = "Its port on 127.0.0.1, or 0 for any. Default: 2404.")
    private int port = 2404;

    @Option(names = "--common-address", paramLabel = "NUMBER", description = "Default: 1.")
    private int commonAddress = 1;

    @Option(
            names = "--switch",
            paramLabel = "NAME=COMMAND:STATUS",
            description = "A switch and its two addresses. It begins closed.")
    private Map<String, String> switches = Map.of();

    @Option(
            names = "--signal",
            paramLabel = "NAME=STATUS",
            description = "A single point and its address. It begins off.")
    private Map<String, String> signals = Map.of();

    @Option(
            names = "--measurement",
            paramLabel = "NAME=[COMMAND:]STATUS",
            description = "A measurement, which follows set-points if it has an address for them.")
    private Map<String, String> measurements = Map.of();

    @Override
    public Integer call() throws InterruptedException {
        if (switches.isEmpty() && signals.isEmpty() && measurements.isEmpty()) {
            throw new IllegalArgumentException("give it at least one point, as in --switch breaker=1:1001");
        }
        SimulatedOutstation station = new SimulatedOutstation(commonAddress);
        switches.forEach((name, text) -> {
            int[] at = addresses(name, text, "[0-9]{1,7}:[0-9]{1,7}", "COMMAND:STATUS");
            station.addSwitch(name, at[0], at[1], true);
        });
        signals.forEach((name, text) -> station.addSignal(name, addresses(name, text, "[0-9]{1,7}", "STATUS")[0]));
        measurements.forEach((name, text) -> {
            int[] at = addresses(name, text, "([0-9]{1,7}:)?[0-9]{1,7}", "STATUS or COMMAND:STATUS");
            station.addMeasurement(name, at.length == 1 ? 0 : at[0], at[at.length - 1]);
        });
        station.onOperation(this::say);
        say("Ready. The station is on port " + station.listen(port) + ".");
        Stream.generate(IO::readln)
                .takeWhile(Objects::nonNull)
                .filter(line -> !line.isBlank())
                .forEach(line -> obey(station, line));
        return ProcessOptions.serveForever();
    }

    private static int[] addresses(String name, String text, String pattern, String form) {
        if (!text.matches(pattern)) {
            throw new IllegalArgumentException(name + " needs addresses of the form " + form + ", not '" + text + "'");
        }
        return Stream.of(text.split(":", -1)).mapToInt(Integer::parseInt).toArray();
    }

    private void obey(SimulatedOutstation station, String line) {
        String[] words = line.strip().split("\\s+", -1);
        try {
            switch (words[0] + words.length) {
                case "set3" -> station.set(words[1], Double.parseDouble(words[2]));
                case "refuse2", "jam2", "mute2" ->
                    station.failNext(words[1], SimulatedOutstation.Fault.valueOf(words[0].toUpperCase(Locale.ROOT)));
                case "disconnect1" -> station.disconnect();
                default -> say("Type one of: " + LINES);
            }
        } catch (IllegalArgumentException e) {
            say("Cannot " + line.strip() + ": " + e.getMessage());
        }
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
        spec.commandLine().getOut().flush();
    }
}
