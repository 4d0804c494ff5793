package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.restore.Losses;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** Lists what a salvage would lose, and asks whether to go on. */
final class SalvageConsent {
    private final Output output;
    private final Losses losses;

    SalvageConsent(Output output, Losses losses) {
        this.output = output;
        this.losses = losses;
    }

    /** Throws unless the operator says yes, now or by an option. */
    void obtain(boolean given) throws IOException {
        list("These servers do not answer, so whatever only they have is lost", losses.silentServers());
        list("Nothing is left of these groups", losses.emptyGroups());
        if (losses.register()) {
            output.progress("The device register, the deployed code and the audit trail are lost with the roster."
                    + " Afterwards, deploy the code and assign the devices again.");
        }
        list("These groups go back to the backup, and lose all that they took since", losses.groupsFromBackup());
        list("These copies are dropped, with every agent and message that only they have", losses.droppedCopies());
        list(
                "These homes may forget names that had retired, so mail for an old agent can reach a new one of its name",
                losses.forgetfulHomes());
        list("The logs end at different moments", losses.conflicts());
        list("These agents are lost, and their names will be retired", losses.lost());
        list(
                "These agents are in no depot, and have probably retired since their homes' logs end. Their names will be retired",
                losses.perhapsRetired());
        list("These agents go back to an earlier stay, and lose all that they did since", losses.outdated());
        list("These agents have a second, older copy, which is dropped", losses.doubled());
        list("These agents lose so many messages, which they had left in a depot when they hopped", losses.lostMail());
        if (losses.lost().isEmpty() && losses.droppedCopies().isEmpty()) {
            output.progress("No agent is known to be lost.");
        }
        output.progress(
                "Whatever the newest logs lack is lost, even if it was acknowledged. Mail between groups may be lost or"
                        + " repeated, and every device will be locked.");
        if (given) {
            return;
        }
        output.progress("Go on? Type yes:");
        String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        if (!Objects.requireNonNullElse(answer, "").strip().equals("yes")) {
            throw new HopmailException(
                    Problem.CONFLICT, "nothing has changed. To go on, type yes or give --accept-loss");
        }
    }

    private void list(String heading, List<String> items) {
        if (!items.isEmpty()) {
            output.progress(heading + " (" + items.size() + "):");
            items.forEach(item -> output.progress("  " + item));
        }
    }
}
