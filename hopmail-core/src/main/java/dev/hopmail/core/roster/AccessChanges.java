package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.TokenSubject;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;

/** Decides revocations, grants and the use of join tokens. */
final class AccessChanges {
    private static final int MOST_TOKENS = 20_000;
    private static final int MOST_GRANTS = 10_000;
    private static final int SEALED_BYTES = 1 << 20;

    private final Decision decision;
    private final RosterState state;

    AccessChanges(Decision decision) {
        this.decision = decision;
        this.state = decision.state;
    }

    void revoke(String entry, DepotPoll poll) {
        ClusterMap map = state.map();
        if (map.revoked().contains(Limits.checkName("a revoked identity's", entry))) {
            return;
        }
        requireIdentityOrAdmission(entry);
        if (entry.equals(ClusterMap.revocationOf(new Identity(Identity.Role.ADMIN, decision.caller)))) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "you would lock yourself out; revoke " + decision.caller + " as another administrator");
        }
        for (ClusterMap.Server server : map.servers()) {
            if (entry.equals(RosterState.revocationOfServer(server.name()))) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "a server's identity is revoked by removing it: hopmail servers remove " + server.name());
            }
        }
        dropGrantsOf(entry);
        map.hosts().stream()
                .filter(host -> entry.equals(RosterState.revocationOfHost(host.name())))
                .forEach(host ->
                        HoldDesk.adopt(decision, new DeviceGuards(state, poll).bequestsOf(host, decision.micros)));
        decision.records.addAll(LockDesk.bequests(state, List.of(entry)));
        decision.records.add(RosterRecord.Edited.ofRevoked(List.of(entry)));
        if (Admissions.admittedBy(entry).isEmpty()) {
            // These may be for that identity, so they expire now.
            state.tokens.values().stream()
                    .filter(token -> new TokenSubject(token.subject()).isShortened() && token.expiresMicros() > 0)
                    .forEach(token -> decision.records.add(
                            new RosterRecord.Token(token.ticket(), token.subject(), new byte[0], 0, 0)));
        }
        Admissions.admittedBy(entry)
                .ifPresentOrElse(
                        client -> decision.audit("admit", client, ""), () -> decision.audit("revoke", entry, ""));
    }

    /** The map's list has other kinds of entry too, which only the roster and restores may write. */
    private static void requireIdentityOrAdmission(String entry) {
        String name = entry.substring(entry.indexOf(':') + 1);
        if (entry.equals(RosterState.revocationOfServer(name))) {
            Names.check("server", name);
        } else if (entry.equals(RosterState.revocationOfHost(name))) {
            Names.check("host", name);
        } else if (entry.equals(ClusterMap.revocationOf(new Identity(Identity.Role.READ, name)))) {
            Identity.checkClientName(name);
        } else if (Admissions.admittedBy(entry).isEmpty()) {
            throw new IllegalArgumentException("only a client, a host or a server can be revoked, not " + entry);
        }
    }

    private void dropGrantsOf(String entry) {
        List<CreationGrant> grants = new ArrayList<>(state.map().grants());
        if (grants.removeIf(grant -> grant.orphanedBy(List.of(entry), state.topology()))) {
            decision.records.add(new RosterRecord.Granted(grants));
        }
    }

    void allow(CreationGrant grant, boolean allowed) {
        List<CreationGrant> grants = new ArrayList<>(state.map().grants());
        if (!allowed && !grants.remove(grant)) {
            throw new HopmailException(Problem.CONFLICT, "there is no such grant; list them with: hopmail allow");
        }
        if (allowed) {
            Limits.checkName("a sender's", grant.sender());
            if (grant.source().isEmpty()) {
                Limits.checkText("a type's", grant.type());
            } else if (!grant.equals(
                    CreationGrant.ofSource(grant.sender(), Limits.checkName("a source's", grant.source())))) {
                throw new IllegalArgumentException("a grant names a type or a source, and not both");
            }
            if (!grant.prefix().isEmpty()) {
                Limits.checkName("an agent's", grant.prefix());
            }
            if (grants.contains(grant)) {
                return;
            }
            if (grants.size() >= MOST_GRANTS) {
                throw new HopmailException(Problem.CONFLICT, "the cluster has its limit of " + MOST_GRANTS + " grants");
            }
            grants.add(grant);
        }
        decision.records.add(new RosterRecord.Granted(grants));
        if (!allowed) {
            // A leader or a restore can then tell that its map still has the grant.
            decision.records.add(RosterRecord.Edited.ofRevoked(
                    List.of(grant.removalFrom(state.map().version()))));
        }
        decision.audit(allowed ? "allow" : "disallow", grant.sender(), grant.text());
    }

    void put(RosterRequest.PutToken token, Headroom headroom) {
        if (state.tokens.containsKey(token.ticket())) {
            return;
        }
        if (token.validSeconds() < 1 || token.sealed().length + token.subject().length() > SEALED_BYTES) {
            throw new IllegalArgumentException(
                    "a token lasts a second at least and holds at most " + SEALED_BYTES + " bytes");
        }
        if (state.tokens.values().stream()
                        .filter(old -> old.expiresMicros() >= decision.micros)
                        .count()
                >= MOST_TOKENS) {
            throw new HopmailException(
                    Problem.OVERLOADED, MOST_TOKENS + " tokens are outstanding; wait for some to expire");
        }
        TokenSubject subject = new TokenSubject(token.subject());
        subject.requireNoneRevoked(state.map());
        long expires = decision.micros + token.validSeconds() * 1_000_000L;
        var kept = new RosterRecord.Token(token.ticket(), token.subject(), token.sealed(), expires, 0);
        long live = state.tokens.values().stream()
                .filter(old -> old.expiresMicros() >= decision.micros)
                .mapToLong(RosterRecord.Token::footprint)
                .sum();
        // A few always fit, since another server may be the cure for a shortage.
        if (kept.footprint() > Math.max(headroom.spare(), headroom.budget() / 32 - live)) {
            throw new HopmailException(
                    Problem.OVERLOADED, "the roster's servers have no room for more tokens; wait for some to expire");
        }
        decision.records.add(kept);
        decision.audit("make token", subject.summary(), "valid for " + token.validSeconds() + " s");
    }

    Answer redeem(long attempt) {
        RosterRecord.Token token = state.tokens.get(decision.caller);
        if (token == null || token.expiresMicros() <= decision.micros) {
            throw new HopmailException(
                    Problem.DENIED,
                    "this token has expired, has been cancelled or is not from this cluster; ask for a new one");
        }
        TokenSubject subject = new TokenSubject(token.subject());
        if (attempt == 0 || (token.attempt() != 0 && token.attempt() != attempt)) {
            throw new HopmailException(
                    Problem.DENIED,
                    "this token has been used; ask for a new one, and if you did not use it, revoke "
                            + subject.summary());
        }
        subject.requireNoneRevoked(state.map());
        if (token.attempt() == 0) {
            decision.records.add(new RosterRecord.Token(
                    token.ticket(), token.subject(), token.sealed(), token.expiresMicros(), attempt));
            decision.audit("join", subject.summary(), "");
        }
        return new RosterAnswer.Joined(token.sealed());
    }
}
