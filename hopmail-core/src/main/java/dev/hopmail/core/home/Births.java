package dev.hopmail.core.home;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.SystemAgents;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Ticket;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creation, for clients and agents alike: checks the wish, chooses a host, and commits the name. */
final class Births {
    private static final int HOST_DRAWS = 16;

    private final GroupContext<HomeRecord> context;
    private final Names names;
    private final Shipper shipper;
    private final MapCheck mapCheck;

    Births(GroupContext<HomeRecord> context, Names names, Shipper shipper, MapCheck mapCheck) {
        this.mapCheck = mapCheck;
        this.context = context;
        this.names = names;
        this.shipper = shipper;
    }

    /** Says why a creator may not create, by the present map. It is asked again after each wait. */
    interface Permit {
        Permit OF_AN_AGENT = () -> null;

        @Nullable
        Answer denial();
    }

    /** Calls {@code created} once the name is committed to this creator and token, now or by an earlier attempt. */
    void create(Newborn wish, long token, Permit permit, Consumer<HomeItem.Name> created, Consumer<Answer> refused) {
        create(wish, token, permit, created, refused, false);
    }

    /**
     * Creates the receiver of a source's records. They go in its parcel, and so are ahead of anyone else's mail.
     *
     * @param taken runs if they must be sent after it instead, as when another has taken the name
     */
    void createFor(AgentRequest.Ingest ingest, Ticket ticket, String agent, Runnable taken, Consumer<Answer> refused) {
        String caller = ticket.caller();

        Newborn wish = new Newborn(agent, ingest.createAs(), "", "@" + caller, null, List.of())
                .withRecords(new Body.Query(ticket, ingest));
        Identity creator = ticket.identity(ingest, context.topology());
        Permit permit = () -> context.topology().revokes(creator)
                ? ServerAnswer.Refused.revoked(creator)
                : ticket.denial(ingest, agent, "", context.topology());
        Runnable attempt = () -> create(wish, context.env().random().nextLong(), permit, _ -> {}, refusal -> {
            if (names.isTaken(agent)) {
                taken.run();
            } else {
                refused.accept(refusal);
            }
        });
        if (objection(ingest, caller, wish) == null) {
            attempt.run();
            return;
        }
        mapCheck.ask(_ -> Optional.ofNullable(objection(ingest, caller, wish)).ifPresentOrElse(refused, attempt));
    }

    /** A source tries again and again, so it must not get as far as a refusal that is kept for ever. */
    private @Nullable Answer objection(AgentRequest.Ingest ingest, String caller, Newborn wish) {
        boolean allowed = ingest.byAdmin()
                || context.topology()
                        .grantsOf(caller)
                        .anyMatch(grant -> grant.covers(caller, wish.type(), wish.name()));
        return allowed
                ? refusal(wish, anyHost())
                : new ServerAnswer.Refused(
                        Problem.DENIED,
                        "%1$s may not create %2$s; an admin can let it with: hopmail allow %1$s --create %3$s"
                                .formatted(caller, wish.name(), wish.type()));
    }

    private void create(
            Newborn wish,
            long token,
            Permit permit,
            Consumer<HomeItem.Name> created,
            Consumer<Answer> refused,
            boolean mapIsCurrent) {
        HomeItem.Name name = names.get(wish.name());
        if (name != null) {
            if (name.creator().equals(wish.creator()) && name.token() == token) {
                created.accept(name);
            } else {
                refused.accept(
                        new ServerAnswer.Refused(Problem.NAME_TAKEN, "the name " + wish.name() + " has been used"));
            }
            return;
        }
        Answer denied = permit.denial();
        if (denied != null) {
            refused.accept(denied);
            return;
        }
        List<Integer> awaited = context.awaited();
        if (awaited.contains(ClusterMap.ROSTER) && !mapIsCurrent) {
            // It is usually only a moment behind, as at a cluster's start.
            mapCheck.ask(current -> {
                if (current) {
                    create(wish, token, permit, created, refused, true);
                } else {
                    refused.accept(silent(ClusterMap.ROSTER));
                }
            });
            return;
        } else if (!awaited.isEmpty()) {
            // Any of them may have an agent of this name, which this home has forgotten.
            refused.accept(silent(awaited.getFirst()));
            return;
        }
        ClusterMap.Host host =
                wish.host().isEmpty() ? anyHost() : context.topology().host(wish.host());
        ServerAnswer.Refused refusal = refusal(wish, host);
        HomeItem.Denied denial = new HomeItem.Denied(wish.name(), wish.creator(), token);
        if (names.isDenied(denial)) {
            refused.accept(
                    refusal != null
                            ? refusal
                            : new ServerAnswer.Refused(Problem.CONFLICT, "this creation was refused; try again"));
            return;
        }
        if (refusal != null && refusal.problem() != Problem.INVALID && !mapIsCurrent) {
            mapCheck.ask(current -> {
                if (current) {
                    create(wish, token, permit, created, refused, true);
                } else {
                    refused.accept(new ServerAnswer.Refused(
                            Problem.OVERLOADED,
                            refusal.detail() + ", as far as its home knows, but the roster is out of reach"));
                }
            });
            return;
        }
        Answer hindrance = refusal == null && host != null ? hindrance(wish, host) : null;
        if (hindrance != null) {
            refused.accept(hindrance);
            return;
        }
        if (host == null || refusal != null) {
            context.propose(new HomeRecord.Deny(denial));
        } else if (context.overloaded() || !shipper.hasCredit(host.depot(), wish.weight())) {
            refused.accept(new ServerAnswer.Refused(
                    Problem.OVERLOADED, "too many new agents wait for the depot of " + host.name()));
            return;
        } else {
            Newborn newborn = new Newborn(
                    wish.name(),
                    wish.type(),
                    host.name(),
                    wish.creator(),
                    wish.first(),
                    wish.letters(),
                    0,
                    context.env().micros(),
                    wish.records(),
                    wish.awaitedSeq(),
                    wish.granted());
            context.propose(new HomeRecord.Create(newborn, host.depot(), token));
        }
        context.afterCommit(() -> create(wish, token, permit, created, refused));
    }

    private static Answer silent(int group) {
        return new ServerAnswer.Refused(
                Problem.OVERLOADED,
                "new agents must wait: " + (group == ClusterMap.ROSTER ? "the roster" : "depot " + group)
                        + " has not answered since the servers of this name's home were started");
    }

    private @Nullable Answer hindrance(Newborn wish, ClusterMap.Host host) {
        if (context.unchecked().contains(host.depot())) {
            return silent(host.depot());
        }
        String shortage = shortage(wish, host);
        return shortage == null ? null : new AgentAnswer.NoRoom("new agents must wait: " + shortage);
    }

    private @Nullable String shortage(Newborn wish, ClusterMap.Host host) {
        if (context.headroom().spare() < 0) {
            return context.headroom().shortage();
        }
        return wish.footprint() > context.grantFrom(host.depot()).largestParcel()
                ? "the depot of " + host.name() + " is short of memory"
                : null;
    }

    private ServerAnswer.@Nullable Refused refusal(Newborn wish, ClusterMap.@Nullable Host host) {
        try {
            Limits.checkName("an agent's", wish.name());
            Limits.checkSize(Objects.requireNonNullElse(wish.first(), Payload.EMPTY));
        } catch (IllegalArgumentException e) {
            return new ServerAnswer.Refused(Problem.INVALID, String.valueOf(e.getMessage()));
        }
        List<String> types = context.topology().map().agentTypes();
        if (context.topology().homeOf(wish.name()) != context.group()) {
            return new ServerAnswer.Refused(Problem.INVALID, wish.name() + " belongs to another home");
        } else if (!types.contains(wish.type()) && !SystemAgents.has(wish.type())) {
            return new ServerAnswer.Refused(
                    Problem.UNKNOWN_TYPE,
                    "no agent type is named " + wish.type() + "; the deployed types are " + types);
        } else if (host == null) {
            return new ServerAnswer.Refused(
                    Problem.UNKNOWN_HOST,
                    wish.host().isEmpty() ? "the cluster has no hosts" : "no host is named " + wish.host());
        }
        return null;
    }

    /** A host that seems to be up, if one turns up. Otherwise its depot will find the agent another. */
    private ClusterMap.@Nullable Host anyHost() {
        List<ClusterMap.Host> hosts = context.topology().map().hosts();
        ClusterMap.Host host = null;
        for (int draw = 0; draw < HOST_DRAWS && !hosts.isEmpty(); draw++) {
            host = hosts.get(context.env().random().nextInt(hosts.size()));
            if (!host.draining()
                    && context.reachable(host.depot())
                    && !context.reportedDown(host.depot(), host.name())) {
                break;
            }
        }
        return host;
    }
}
