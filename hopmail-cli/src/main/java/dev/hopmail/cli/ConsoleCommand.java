package dev.hopmail.cli;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.LocalConsole;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "console", description = "Serve the web console on this machine, and print a link that signs in.")
final class ConsoleCommand implements Callable<Integer> {
    @Mixin
    private final Connection connection = new Connection();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Credentials credentials = Credentials.load(connection.credentials());
        Identity operator = credentials.identity();
        if (!operator.isClient()) {
            throw new IllegalArgumentException(
                    operator.name() + " is a server or a host; give a client's --credentials");
        }
        try (ClientNode client = connection.open();
                LocalConsole console = new LocalConsole(client, operator, credentials.authorityId(), port)) {
            output.progress("Open this link, to act as " + operator.name() + ". It works once, within five minutes.");
            output.progress("Press Enter for another, and Ctrl-C to stop.");
            console.offerLinks(System.in, link -> output.print(Map.of("link", link), link));
            // Started in the background, it has no input and must still serve.
            Thread.currentThread().join();
        }
        return 0;
    }
}
