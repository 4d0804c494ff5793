package dev.hopmail.sim.load;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.SimSites;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Loses a site, fails over and rejoins, with commands that are often killed. It never trusts a disk that may have been harmed,
 * and never fails over to a site that cannot know of the last failover. Any other mistake must be refused.
 */
public final class SiteOperator {
    private static final long GOAL_NANOS = 30 * World.SECOND;

    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private final boolean disksAreSound;
    private final List<String> sites;
    private final ClientNode console;
    private Observer.@Nullable HopStep ambush;

    /** The site that the last failover was ordered at, and how many failovers had come before that order. */
    private String lastChosen = "";

    private long failoversBefore;

    public SiteOperator(SimCluster cluster, boolean disksAreSound) {
        this.cluster = cluster;
        this.disksAreSound = disksAreSound;
        world = cluster.world();
        dice = world.dice();
        sites = cluster.founding().sites().names();
        console = cluster.connect(new SimMachine(world, "console", sites.getFirst()), Duration.ofSeconds(2));
        cluster.observe(new Observer() {
            @Override
            public void hopReached(HopStep step, Hop hop) {
                if (step == ambush) {
                    world.reach("a site is lost at " + step);
                    ambush = null;
                }
            }
        });
    }

    /** One loss and return amid other faults. It may end at any step. */
    public void stumbleThroughALoss() {
        ambush = dice.chance(0.6) ? dice.pick(List.of(Observer.HopStep.values())) : null;
        world.runUntil(() -> ambush == null, 2 * World.SECOND);
        ambush = null;
        String site = chooseSurvivor();
        SimSites operator = new SimSites(cluster, site);
        SiteLoss loss = lose(site, operator);
        world.runFor(dice.anyScale(World.MILLI, 3 * World.SECOND));
        if (dice.chance(0.15)) {
            // The operator is wrong, and the site comes back at any step of the failover.
            world.after(dice.between(2_000, 5_000) * World.MILLI, loss::end);
        }
        boolean done = false;
        for (int tries = dice.between(1, 3); tries > 0 && !done; tries--) {
            done = tryToFailOver(operator, site);
        }
        world.runFor(dice.anyScale(10 * World.MILLI, 4 * World.SECOND));
        loss.end();
        world.runFor(dice.anyScale(World.MILLI, 2 * World.SECOND));
        if (dice.chance(0.9)) {
            SimSites other = new SimSites(cluster, site);
            var _ = attempt(other, "rejoin", "Letting", () -> other.rejoin(5 * World.SECOND));
        }
    }

    private boolean tryToFailOver(SimSites operator, String site) {
        long before = numbersKnownAt("").max().orElse(0);
        boolean withoutHosts = dice.chance(0.4);
        boolean done =
                attempt(operator, "failover", "Failing", () -> operator.failOver(site, withoutHosts, 3 * World.SECOND));
        if (!site.equals(lastChosen) || before > failoversBefore) {
            if (operator.said().stream().anyMatch(news -> news.startsWith("Failing"))) {
                failoversBefore = before - (isAlone(site, before) ? 1 : 0);
                lastChosen = site;
            }
        }
        operator.said().clear();
        if (!done && disksAreSound) {
            trustDisksAt(site);
        }
        return done;
    }

    /** Whether the order only repeated the failover of that number. */
    private boolean isAlone(String site, long number) {
        return cluster.servers().stream()
                        .map(server -> server.folder().failovers().latest())
                        .allMatch(latest -> latest == null
                                || latest.number() < number
                                || (latest.number() == number
                                        && !latest.rejoined()
                                        && latest.site().equals(site)))
                && number > 0;
    }

    /** Kills some commands just as they give their order, and others at any time. */
    private boolean attempt(SimSites operator, String name, String ordering, Runnable command) {
        boolean[] running = {true};
        if (dice.chance(0.4)) {
            long delay = dice.anyScale(10 * World.MICRO, 300 * World.MILLI);
            killAfter(operator, ordering, delay, running);
        }
        try {
            command.run();
            world.reach(name + " succeeds");
            return true;
        } catch (HopmailException e) {
            world.trace(() -> name + ": " + e.getMessage());
            for (String cause : List.of(
                    "was killed",
                    "is not off",
                    "does not answer",
                    "has restarted",
                    "may lack acknowledged mail, since",
                    "had caught up",
                    "has been fenced",
                    "has seen",
                    "could fail over too",
                    "both sites have failed over")) {
                if (String.valueOf(e.getMessage()).contains(cause)) {
                    world.reach(name + " fails: " + cause);
                }
            }
            return false;
        } finally {
            running[0] = false;
        }
    }

    private void killAfter(SimSites operator, String ordering, long delayNanos, boolean[] running) {
        boolean ordered = operator.said().stream().anyMatch(news -> news.startsWith(ordering));
        world.after(ordered ? delayNanos : World.MILLI, () -> {
            if (running[0] && ordered) {
                operator.machine().kill();
            } else if (running[0]) {
                killAfter(operator, ordering, delayNanos, running);
            }
        });
    }

    private String chooseSurvivor() {
        String site = dice.pick(sites);
        return lastChosen.isEmpty() || numbersKnownAt(site).allMatch(number -> number > failoversBefore)
                ? site
                : lastChosen;
    }

    /** For each server at that site, or at either, the number of the last failover that it has saved. */
    private LongStream numbersKnownAt(String site) {
        return cluster.servers().stream()
                .filter(server -> site.isEmpty() || server.machine().region().equals(site))
                .mapToLong(server -> {
                    Failover latest = server.folder().failovers().latest();
                    return latest == null ? 0 : latest.number();
                });
    }

    private SiteLoss lose(String survivor, SimSites operator) {
        String lost = cluster.founding().sites().otherThan(survivor);
        return new SiteLoss(cluster, lost, dice.pick(List.of(SiteLoss.Kind.values())), operator.machine());
    }

    private void trustDisksAt(String site) {
        for (SimServer server : cluster.servers()) {
            server.members().forEach((group, running) -> {
                LogStatus log = running.member().logStatus();
                if (server.machine().region().equals(site) && !log.verified()) {
                    world.reach("a survivor's disk is trusted");
                    var _ = console.callMember(
                            server.machine().name(), group, new ServerRequest.TrustDisk(log.boot(), false));
                }
            });
        }
    }

    /** With no other fault, this must succeed in time. */
    public SiteLoss failOverCalmly() {
        String site = dice.pick(sites);
        SimSites operator = new SimSites(cluster, site);
        SiteLoss loss = lose(site, operator);
        long began = world.now();
        require(() -> operator.failOver(site, !loss.leavesEveryHostAndClient(), GOAL_NANOS));
        if (world.now() - began > GOAL_NANOS) {
            throw new Violation("Progress", "a failover took over 30 s");
        }
        world.reach("a failover ends in time");
        return loss;
    }

    public void rejoinCalmly() {
        require(() -> new SimSites(cluster, sites.getFirst()).rejoin(2 * GOAL_NANOS));
    }

    private static void require(Runnable command) {
        try {
            command.run();
        } catch (HopmailException e) {
            throw new Violation("Progress", "with no other fault, " + e.getMessage());
        }
    }
}
