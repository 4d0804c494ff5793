package dev.hopmail.core.failover;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.Failover;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Wins the hosts for a failover, so that the other site cannot have one too (journal/hosts-break-the-tie.md). */
final class HostVote {
    /** More than half, with a margin for hosts that have lost their disks or that only one site's map has. */
    private static final int PERCENT = 60;

    private static final long POLL_NANOS = 100_000_000;
    private static final long SLOW_NANOS = 2_000_000_000L;
    /** For the next host's answer. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private final Waiter waiter;
    private final Set<String> hosts;
    private final Function<SiteRequest, List<CompletableFuture<Answer>>> askSurvivors;

    HostVote(Waiter waiter, Set<String> hosts, Function<SiteRequest, List<CompletableFuture<Answer>>> askSurvivors) {
        this.waiter = waiter;
        this.hosts = hosts;
        this.askSurvivors = askSurvivors;
    }

    /** Throws unless enough hosts pledge themselves to that failover. False if the cluster's level cannot ask them. */
    boolean win(Failover failover, String other) {
        return canvass(Canvass.of(failover, waiter.nanos(), false), failover.site(), other)
                && canvass(Canvass.of(failover, waiter.nanos(), true), failover.site(), other);
    }

    private boolean canvass(Canvass canvass, String site, String other) {
        int needed = Math.ceilDiv(hosts.size() * PERCENT, 100);
        Set<String> pledged = new TreeSet<>();
        Set<String> refused = new TreeSet<>();
        for (long heardAt = waiter.nanos(); pledged.size() < needed; ) {
            if (waiter.nanos() - heardAt > PATIENCE_NANOS) {
                throw new HopmailException(Problem.CONFLICT, shortfall(site, other, needed, pledged, refused));
            }
            int before = pledged.size();
            List<CompletableFuture<Answer>> calls = askSurvivors.apply(new SiteRequest.AskHosts(canvass));
            waiter.await(() -> false, POLL_NANOS);
            waiter.await(() -> calls.stream().allMatch(CompletableFuture::isDone), SLOW_NANOS);
            if (calls.stream().allMatch(HostVote::belowLevel)) {
                return false;
            }
            for (CompletableFuture<Answer> call : calls) {
                if (call.state() == Future.State.SUCCESS && call.resultNow() instanceof SiteAnswer.HostsSaid said) {
                    said.pledged().stream().filter(hosts::contains).forEach(pledged::add);
                    said.refused().stream().filter(hosts::contains).forEach(refused::add);
                }
            }
            heardAt = pledged.size() > before ? waiter.nanos() : heardAt;
        }
        return true;
    }

    private static boolean belowLevel(CompletableFuture<Answer> call) {
        return call.state() == Future.State.FAILED
                && call.exceptionNow() instanceof HopmailException refusal
                && refusal.problem() == Problem.CONFLICT;
    }

    private String shortfall(String site, String other, int needed, Set<String> pledged, Set<String> refused) {
        List<String> against =
                refused.stream().filter(host -> !pledged.contains(host)).toList();
        List<String> silent = hosts.stream()
                .filter(host -> !pledged.contains(host) && !refused.contains(host))
                .sorted()
                .toList();
        return "a failover needs " + needed + " of the " + hosts.size() + " hosts, and " + site + " has "
                + pledged.size()
                + ", so " + other + " could fail over too, or may have. Nothing has changed."
                + (silent.isEmpty() ? "" : " These do not answer: " + Names.summary(silent) + ".")
                + (against.isEmpty()
                        ? ""
                        : " These have sided with " + other + ", or cannot write to their disks: "
                                + Names.summary(against) + ".")
                + " Only if you know that " + other + " has not failed over and will not, add: --without-hosts";
    }
}
