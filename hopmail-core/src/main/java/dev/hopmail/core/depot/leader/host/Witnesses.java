package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Hosts remember how far their depot's log has got, which shows a rollback that no server can see. A host may be wrong or
 * stolen, so its word only raises an alert.
 */
public final class Witnesses {
    private enum Verdict {
        PENDING,
        KEPT,
        LOST
    }

    private static final class Account {
        final Uplinks.Uplink uplink;
        Verdict verdict = Verdict.PENDING;
        Landmark told = Landmark.NONE;

        Account(Uplinks.Uplink uplink) {
            this.uplink = uplink;
        }
    }

    private final GroupContext<?> context;
    private final Map<String, Account> accounts = new LinkedHashMap<>();

    public Witnesses(GroupContext<?> context) {
        this.context = context;
    }

    public void judge(Uplinks.Uplink uplink, Landmark seen) {
        Account earlier = accounts.get(uplink.host);
        if (earlier != null && earlier.uplink == uplink) {
            return;
        }
        Account account = new Account(uplink);
        accounts.put(uplink.host, account);
        if (!context.lacks(seen)) {
            account.verdict = Verdict.KEPT;
            return;
        }
        // A deposed leader lacks its successor's entries too.
        context.confirm(() -> {
            account.verdict = Verdict.LOST;
            uplink.link.send(new DepotFrame.Remember(seen.lost()));
        });
    }

    /** With the answer to a beat. A host keeps its old landmark until some leader has found that in its log. */
    public void update(Uplinks.Uplink uplink) {
        Account account = accounts.get(uplink.host);
        Landmark now = context.landmark();
        if (account != null
                && account.uplink == uplink
                && account.verdict == Verdict.KEPT
                && !now.equals(account.told)) {
            account.told = now;
            uplink.link.send(new DepotFrame.Remember(now));
        }
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        accounts.forEach((host, account) -> {
            if (account.verdict == Verdict.LOST && context.topology().host(host) != null) {
                alerts.add(
                        new DepotStatus.Alert(
                                "went-back",
                                host,
                                "its depot has lost commits that this host saw, so mail may be lost and commands repeated."
                                        + " The host may run no agent until you act: see \"Going back unawares\" in docs/operations.md"));
            }
        });
    }
}
