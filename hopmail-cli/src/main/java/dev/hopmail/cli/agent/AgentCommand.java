package dev.hopmail.cli.agent;

import picocli.CommandLine.Parameters;

/** A command about one agent. */
abstract class AgentCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "AGENT", description = "The agent's name.")
    String agent = "";

    /** Reports an action that has nothing to show but that it happened. */
    void done(String result, String sentence) {
        output.print(new Done(agent, result), sentence);
    }

    record Done(String agent, String result) {}
}
