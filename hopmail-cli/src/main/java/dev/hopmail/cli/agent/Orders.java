package dev.hopmail.cli.agent;

import dev.hopmail.client.Failure;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Location;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands by which an operator steers one agent. The audit trail records each. */
public final class Orders {
    private Orders() {}

    /** {@code hopmail move}. */
    @Command(name = "move", description = "Move an agent to a host, and wait until it is there.")
    public static final class Move extends AgentCommand {
        @Parameters(index = "1", paramLabel = "HOST", description = "Where it goes.")
        private String host = "";

        record Moved(String agent, Location location) {}

        @Override
        protected void run(ClientNode client) {
            Location now = client.move(agent, host).join();
            output.print(
                    new Moved(agent, now), agent + " is on " + now.host() + ", incarnation " + now.incarnation() + ".");
        }
    }

    /** {@code hopmail pause}. */
    @Command(name = "pause", description = "Stop an agent's turns. Its mail is still saved.")
    public static final class Pause extends AgentCommand {
        @Override
        protected void run(ClientNode client) {
            client.pause(agent).join();
            done("paused", "Paused " + agent + ". Undo with: hopmail resume " + Words.quoted(agent));
        }
    }

    /** {@code hopmail resume}. */
    @Command(name = "resume", description = "Let a paused agent run again.")
    public static final class Resume extends AgentCommand {
        @Override
        protected void run(ClientNode client) {
            client.resume(agent).join();
            done("resumed", "Resumed " + agent + ".");
        }
    }

    /** {@code hopmail skip}. */
    @Command(
            name = "skip",
            description = "Drop the message or timer that a paused agent fails on, and resume it. Safe to repeat.")
    public static final class Skip extends AgentCommand {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "ID",
                description = "The failure's id, as hopmail inspect shows it.")
        private String id = "";

        static String command(String agent, Failure failure) {
            return "hopmail skip " + Words.quoted(agent) + " " + failure.id();
        }

        @Override
        protected void run(ClientNode client) {
            if (id.isEmpty()) {
                Failure failure = client.diagnose(agent).join().failure();
                throw failure == null
                        ? new HopmailException(
                                Problem.CONFLICT, agent + " is not paused on a failure, so there is nothing to skip")
                        : new IllegalArgumentException("name what to skip. " + agent + " is paused on " + failure.what()
                                + "; to drop that: " + command(agent, failure));
            }
            client.skip(agent, id).join();
            done("skipped", "Skipped. To read it: hopmail inspect " + Words.quoted(agent) + " --failure " + id);
        }
    }

    /** {@code hopmail resend}. */
    @Command(name = "resend", description = "Put a skipped message at the end of its agent's mailbox. Safe to repeat.")
    public static final class Resend extends AgentCommand {
        @Parameters(index = "1", paramLabel = "ID", description = "Its id, as hopmail inspect shows it.")
        private String id = "";

        @Override
        protected void run(ClientNode client) {
            client.resend(agent, id).join();
            done("resent", "Saved again, behind all that was sent since.");
        }
    }

    /** {@code hopmail retire}. */
    @Command(name = "retire", description = "Close an agent's mailbox for good. Its name is never used again.")
    public static final class Retire extends AgentCommand {
        @Override
        protected void run(ClientNode client) {
            client.retire(agent).join();
            done("retiring", agent + " takes no more mail, and ends once its mail, sends and effects have drained.");
        }
    }

    /** {@code hopmail withdraw}. */
    @Command(name = "withdraw", description = "Stop all further attempts at an effect.")
    public static final class Withdraw extends AgentCommand {
        @Parameters(index = "1", paramLabel = "EFFECT", description = "The effect's id, as hopmail inspect shows it.")
        private String effect = "";

        @Override
        protected void run(ClientNode client) {
            client.withdraw(agent, effect).join();
            done(
                    "withdrawn",
                    "No further attempt at " + effect
                            + " will be made. If one has acted or is under way, that is not undone: hopmail inspect "
                            + Words.quoted(agent) + " shows an unknown outcome, and the agent hears any other.");
        }
    }

    /** {@code hopmail resolve}. */
    @Command(name = "resolve", description = "Say whether an effect with an unknown outcome acted.")
    public static final class Resolve extends AgentCommand {
        @Parameters(index = "1", paramLabel = "EFFECT", description = "The effect's id, as hopmail inspect shows it.")
        private String effect = "";

        @ArgGroup(multiplicity = "1")
        private Finding finding = new Finding();

        private static final class Finding {
            @Option(names = "--acted", required = true, description = "The device carried it out.")
            boolean acted;

            @Option(names = "--not-acted", required = true, description = "The device did not.")
            boolean notActed;
        }

        @Option(
                names = "--host-is-off",
                description =
                        "With --not-acted: the machine of each host that may still send it is off or has been rebooted.")
        private boolean hostIsOff;

        @Option(
                names = "--path-is-clear",
                description = "With --not-acted: no proxy or gateway on the way to the device still holds the request.")
        private boolean pathIsClear;

        @Override
        protected void run(ClientNode client) {
            boolean acted = finding.acted && !finding.notActed;
            if (pathIsClear && !acted) {
                client.resolveWithPathClear(agent, effect, hostIsOff).join();
            } else if (hostIsOff && !acted) {
                client.resolveWithHostOff(agent, effect).join();
            } else {
                client.resolve(agent, effect, acted).join();
            }
            done("resolved", "Resolved " + effect + ". The device's later commands go ahead.");
        }
    }
}
