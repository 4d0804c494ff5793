package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.Roster;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.LockRecord;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** As {@link CountedSizesTest}, for the roster and homes. */
class UncountedMemoryTest {
    private static final List<String> NAMES = Rig.numbered("€".repeat(180), 200);
    private static final int SLACK_BYTES = 8 << 10;

    enum Kind {
        MAP,
        REVOCATIONS,
        ASSIGNED_DEVICES,
        REPORTED_DEVICES,
        LOCKS,
        AUDIT
    }

    private final Rig rig = new Rig(6, 2, 1, Tuning.DEFAULT);
    private final RosterDesk desk = new RosterDesk(rig);

    private Service<?> serviceOf(int group) {
        return rig.leaderOf(group).members().get(group).service();
    }

    private void assertCounted(Object state, LongSupplier count, Runnable growth) {
        rig.runSeconds(2);
        long counted = count.getAsLong();
        long real = RealSizes.of(state);

        growth.run();

        long grown = RealSizes.of(state) - real;
        assertThat(grown).isGreaterThan(2 * SLACK_BYTES);
        assertThat(count.getAsLong() - counted).isBetween(grown - SLACK_BYTES, 5 * grown);
    }

    @ParameterizedTest
    @EnumSource
    void theRosterCountsAllThatItKeeps(Kind kind) {
        Service<?> roster = serviceOf(ClusterMap.ROSTER);
        assertCounted(RealSizes.field(roster, "state"), roster::footprint, () -> add(kind));
    }

    private void add(Kind kind) {
        switch (kind) {
            case MAP ->
                desk.ask(new RosterRequest.AddHosts(
                        Rig.numbered("h".repeat(50), 200).stream()
                                .map(name -> new ClusterMap.Host(name, "region-0", name, 0, false))
                                .toList(),
                        true));
            case REVOCATIONS ->
                Rig.numbered("client:" + "c".repeat(50), 200)
                        .forEach(client -> desk.ask(new RosterRequest.Revoke(client)));
            case ASSIGNED_DEVICES -> desk.ask(new RosterRequest.AssignDevices("host-1", NAMES, false));
            case REPORTED_DEVICES -> describe(new HostProfile(List.of(), NAMES));
            case LOCKS -> {
                Roster roster = (Roster) serviceOf(ClusterMap.ROSTER);
                for (String device : NAMES) {
                    CommandNote note =
                            new CommandNote(1, "breaker", false, device, "a" + device, "id" + device, "open", 1);
                    Lock lock = Lock.of(Target.oneDevice("host-1", device), true, 1, List.of(note));
                    roster.apply(new RosterRecord.Locking(new LockRecord.Held(lock)), 0);
                }
            }
            case AUDIT -> NAMES.forEach(name -> desk.ask(new RosterRequest.Note("note", name, name.repeat(10))));
        }
    }

    private void describe(HostProfile profile) {
        rig.await(rig.cluster.host("host-1").describe(profile));
    }

    @Test
    void andNoMoreOnceTheDevicesHaveGone() {
        add(Kind.ASSIGNED_DEVICES);
        add(Kind.REPORTED_DEVICES);
        desk.ask(new RosterRequest.UnassignDevices(NAMES));
        describe(HostProfile.NONE);

        assertThat(serviceOf(ClusterMap.ROSTER).footprint()).isLessThan(64 << 10);
    }

    @Test
    void aServerOutsideTheRosterCountsItsMap() {
        rig.runSeconds(2);
        SimServer.Running member = rig.cluster.servers().stream()
                .filter(server -> !server.members().containsKey(ClusterMap.ROSTER))
                .flatMap(server -> server.members().values().stream())
                .findFirst()
                .orElseThrow();
        long[] others = {0};
        rig.network.tap((from, _, frame, _) -> {
            if (frame instanceof GroupFrame.MemoryUse use
                    && from.name().equals(member.member().server())) {
                others[0] = use.others();
            }
            return true;
        });
        rig.runSeconds(3);
        long counted = others[0];
        long real = RealSizes.of(member.member().topology());

        add(Kind.MAP);
        rig.runSeconds(3);

        assertThat(others[0] - counted)
                .isGreaterThan(RealSizes.of(member.member().topology()) - real);
    }

    @Test
    void aHomeCountsItsNames() {
        List<String> names = Rig.numbered("€".repeat(180), 2_000).stream()
                .filter(name -> rig.cluster.founding().homeOf(name) == rig.home())
                .toList();
        // Its empty tables have a small, fixed size.
        names.subList(0, 400).forEach(name -> rig.create(name, "host-1"));

        Object kept = RealSizes.field(serviceOf(rig.home()), "names");
        assertCounted(
                RealSizes.field(kept, "living"),
                () -> (long) RealSizes.field(kept, "livingFootprint"),
                () -> names.subList(400, 600).forEach(name -> rig.create(name, "host-1")));
    }
}
