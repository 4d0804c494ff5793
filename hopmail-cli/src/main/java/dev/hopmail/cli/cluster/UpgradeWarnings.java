package dev.hopmail.cli.cluster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.operate.Operator;
import java.util.ArrayList;
import java.util.List;

/** What would stop working, in a cluster of 0.6.0, once its hosts run this release. */
final class UpgradeWarnings {
    private UpgradeWarnings() {}

    static List<String> of(Operator operator) {
        List<String> warnings = new ArrayList<>();
        var alerts = operator.status().alerts();
        alerts.stream()
                .filter(alert -> alert.kind().equals("clock-skew"))
                .forEach(alert -> warnings.add("Mend the clock of " + alert.subject() + ": " + alert.detail()
                        + ". Until you finalise, a fast host ends every command's deadline early"));
        alerts.stream()
                .filter(alert -> alert.kind().equals("unknown-effect"))
                .forEach(alert -> warnings.add("Resolve the unknown outcome of " + alert.subject()
                        + ". Once you finalise, other agents' commands to its device are refused until you do"));
        try {
            warnings.addAll(Bundles.warningsOfActive(operator));
        } catch (HopmailException e) {
            warnings.add("The active bundle was not checked: " + e.getMessage());
        }
        return warnings;
    }
}
