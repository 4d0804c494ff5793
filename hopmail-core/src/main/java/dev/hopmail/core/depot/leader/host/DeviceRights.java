package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.SourceChecks;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.SpoolLife;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Lets a host send under a device's name only if the device register gives it that device. Otherwise any host could raise
 * the device's position, and its true events would never act. The roster is asked once, and again when the map shows that the
 * host has lost a device, or that a grant was taken back. Its answer also says whether an earlier spool may have lost an agent's first events.
 */
public final class DeviceRights {
    private static final long DENIAL_NANOS = 1_000_000_000;
    private static final long REPEAT_NANOS = 250_000_000;
    private static final long PATIENCE_NANOS = 1_500_000_000;
    private static final long MOST_WAITING_BYTES = 4 << 20;
    private static final int CALL_BYTES = 512;
    private static final int MOST_KNOWN = 65_536;

    private record Claim(String host, String device) {}

    /** {@code rewired} is the host's {@link DeviceRights#markOf mark} from before the roster was asked. */
    private record Finding(String assigned, long moves, long firstLife, long rewired, long nanos) {
        /** Whether no spool but one of that life can have had events of the device. */
        boolean vouchesFor(long life) {
            return moves == 0 && (firstLife == SpoolLife.NONE || firstLife == life);
        }
    }

    /**
     * @param granted whether its caller needs no place in the register
     * @param opens whether it has the notice with which a spool's queue begins
     */
    private record Waiting(
            Claim claim,
            boolean granted,
            boolean opens,
            long bytes,
            long sinceNanos,
            Consumer<Finding> pass,
            Consumer<ServerAnswer.Refused> refuse) {}

    private final GroupContext<?> context;
    private final MapCheck roster;
    private final SequencedMap<Claim, Finding> known = new LinkedHashMap<>();
    private final List<Waiting> waiting = new ArrayList<>();
    private long waitingBytes;
    private boolean asking;
    private long askedNanos;
    private int countedRevocations;
    private long withdrawals;

    public DeviceRights(GroupContext<?> context, MapCheck roster) {
        this.context = context;
        this.roster = roster;
    }

    /** Passes on a call that the desk has admitted, unless it has events of a device that is not its caller's. */
    public void admit(Identity caller, Envelope envelope, Desk desk, Consumer<Envelope> route) {
        if (!(envelope.body() instanceof Body.Query(Ticket ticket, AgentRequest.Ingest ingest))
                || DeviceNames.deviceOf(ingest.source()).isEmpty()) {
            route.accept(envelope);
            return;
        }
        boolean granted = !SourceChecks.needsRegister(caller, ingest.source(), context.topology());
        boolean knowsSpools = context.env().levels().has(Feature.KNOWN_SPOOLS);
        Declaration declared = granted ? ingest.declaration().byStandby(true) : ingest.declaration();
        boolean opens = knowsSpools && declared.onlyAfterJump();
        Consumer<Declaration> pass = said -> route.accept(
                knowsSpools && !said.equals(ingest.declaration())
                        ? withBody(envelope, new Body.Query(ticket, ingest.as(ingest.source(), said)))
                        : envelope);
        if (granted && !opens) {
            pass.accept(declared);
            return;
        }
        Claim claim = new Claim(caller.name(), DeviceNames.deviceOf(ingest.source()));
        check(new Waiting(
                claim,
                granted,
                opens,
                CALL_BYTES + ingest.bytes(),
                context.env().nanos(),
                finding -> {
                    Declaration marked = DeviceNames.isOfSpool(ingest.source())
                            ? declared.wired(finding.moves(), hasStandby(claim.device()))
                            : declared;
                    pass.accept(
                            !opens || finding.vouchesFor(declared.life()) ? marked : marked.inLife(SpoolLife.DOUBTED));
                },
                refusal -> desk.refuse(ticket, refusal.problem(), refusal.detail())));
    }

    private static Envelope withBody(Envelope old, Body body) {
        return new Envelope(old.to(), old.seek(), old.via(), old.legs(), old.forwards(), old.missed(), body);
    }

    /** Passes it or refuses it, now or on a later tick. */
    private void check(Waiting call) {
        if (decide(call)) {
            return;
        } else if (waitingBytes > MOST_WAITING_BYTES) {
            call.refuse().accept(unanswered(call.claim().device()));
            return;
        }
        waiting.add(call);
        waitingBytes += call.bytes();
        askIfDue();
    }

    private boolean decide(Waiting call) {
        Claim claim = call.claim();
        Finding finding = known.get(claim);
        if (finding == null || finding.rewired() != markOf(claim.host()) || mayBeOutdated(finding, call)) {
            return false;
        } else if (call.granted() || finding.assigned().equals(claim.host())) {
            call.pass().accept(finding);
        } else if (call.sinceNanos() - finding.nanos() < DENIAL_NANOS) {
            call.refuse().accept(denial(claim, finding.assigned()));
        } else {
            return false;
        }
        return true;
    }

    /** The map shows neither that a host has reported its first life, nor that a standby's device has moved. */
    private static boolean mayBeOutdated(Finding finding, Waiting call) {
        return call.opens()
                && (call.granted() || finding.firstLife() == SpoolLife.NONE)
                && finding.nanos() < call.sinceNanos();
    }

    private boolean hasStandby(String device) {
        String source = DeviceNames.sourceOf(device);
        return context.topology().isGranted(source) || context.topology().isGranted(source + DeviceNames.SPOOL);
    }

    /** It rises whenever one of that host's devices may have left it, or left a standby. */
    private long markOf(String name) {
        ClusterMap.Host host = context.topology().host(name);
        return host == null ? -1 : host.rewired() + withdrawnGrants();
    }

    private long withdrawnGrants() {
        int revocations = context.topology().revocations();
        if (revocations != countedRevocations && context.env().levels().has(Feature.KNOWN_SPOOLS)) {
            countedRevocations = revocations;
            withdrawals = context.topology().map().revoked().stream()
                    .filter(CreationGrant::isRemoval)
                    .count();
        }
        return withdrawals;
    }

    public void tick() {
        if (waiting.isEmpty()) {
            return;
        }
        List<Waiting> calls = List.copyOf(waiting);
        waiting.clear();
        for (Waiting call : calls) {
            if (decide(call)) {
                waitingBytes -= call.bytes();
            } else if (context.env().nanos() - call.sinceNanos() > PATIENCE_NANOS) {
                waitingBytes -= call.bytes();
                call.refuse().accept(unanswered(call.claim().device()));
            } else {
                waiting.add(call);
            }
        }
        askIfDue();
    }

    private void askIfDue() {
        long now = context.env().nanos();
        if (waiting.isEmpty() || (asking && now - askedNanos < REPEAT_NANOS)) {
            return;
        }
        asking = true;
        askedNanos = now;
        List<Claim> claims = waiting.stream()
                .map(Waiting::claim)
                .distinct()
                .limit(Limits.HOST_FILTERS)
                .toList();
        Map<String, Long> marks = new HashMap<>();
        claims.forEach(claim -> marks.put(claim.host(), markOf(claim.host())));
        List<HostFilter> filters = claims.stream()
                .map(claim -> HostFilter.all().withDevice(claim.device()))
                .toList();
        List<String> spools = context.env().levels().has(Feature.KNOWN_SPOOLS)
                ? claims.stream().map(Claim::host).toList()
                : List.of();
        var _ = roster.askRoster(new SupervisorRequest.FindHosts(filters, spools))
                .whenComplete((answer, _) -> {
                    asking &= askedNanos != now;
                    if (answer instanceof RosterAnswer.Hosts(List<RosterAnswer.Found> lists, List<Long> lives)) {
                        for (int i = 0; i < lists.size(); i++) {
                            Claim claim = claims.get(i);
                            RosterAnswer.Found found = lists.get(i);
                            long life = i < lives.size() ? lives.get(i) : SpoolLife.NONE;
                            note(
                                    claim,
                                    new Finding(
                                            found.assigned(),
                                            found.moves(),
                                            life,
                                            marks.getOrDefault(claim.host(), -1L),
                                            now));
                        }
                        tick();
                    }
                });
    }

    private void note(Claim claim, Finding finding) {
        known.putLast(claim, finding);
        if (known.size() > MOST_KNOWN) {
            known.pollFirstEntry();
        }
    }

    /** Drops the calls that wait, when leadership ends. Their hosts send them again. */
    public void stop() {
        waiting.clear();
    }

    private static ServerAnswer.Refused unanswered(String device) {
        return new ServerAnswer.Refused(Problem.OVERLOADED, "the roster has not yet said which host has " + device);
    }

    private static ServerAnswer.Refused denial(Claim claim, String assigned) {
        String text = assigned.isEmpty()
                ? "%2$s is assigned to no host; run: hopmail devices assign %1$s %2$s"
                : "%2$s is assigned to %3$s; if %1$s is a standby for that very device, run: hopmail allow %1$s --source"
                        + " device:%2$s. If it has another device, give that a name of its own";
        return new ServerAnswer.Refused(Problem.DENIED, text.formatted(claim.host(), claim.device(), assigned));
    }
}
