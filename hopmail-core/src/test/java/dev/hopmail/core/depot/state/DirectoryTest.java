package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.parcel.Newborn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    private static final int NAMES = 8_000;

    private final DepotState state = new DepotState();
    private final Directory directory = state.totals.directory;
    private final TreeMap<String, Resident> model = new TreeMap<>();
    private final Random random = new Random(1);

    private Resident add(String name, String host) {
        Resident agent = state.add(AgentImage.of(new Newborn(name, "Type", host, "@admin", null, List.of()), 1));
        model.put(name, agent);
        return agent;
    }

    /** Draws names, and makes each present with that chance. */
    private void churn(int draws, double present) {
        for (int i = 0; i < draws; i++) {
            String name = "a" + random.nextInt(NAMES);
            boolean wanted = random.nextDouble() < present;
            if (wanted && !model.containsKey(name)) {
                add(name, "host");
            } else if (!wanted && model.containsKey(name)) {
                state.remove(model.remove(name));
            }
        }
    }

    @Test
    void pagesAreThoseOfASortedMapAsItGrowsAndShrinks() {
        for (int round = 0; round < 400; round++) {
            churn(500, round / 100 % 2 == 0 ? 0.9 : 0.01);
            String after = random.nextBoolean() ? "" : "a" + random.nextInt(NAMES);
            String prefix = random.nextBoolean() ? "" : "a" + random.nextInt(20);
            int limit = 1 + random.nextInt(700);

            assertThat(directory
                            .find(after, prefix, _ -> true, _ -> true, limit)
                            .agents())
                    .isEqualTo(model.tailMap(after, false).values().stream()
                            .filter(agent -> agent.name.startsWith(prefix))
                            .limit(limit)
                            .toList());
        }
    }

    @Test
    void aRoundGivesEachAgentThatStaysOnceAndNoOther() {
        for (int round = 0; round < 8; round++) {
            churn(NAMES, 0.7);
            Set<Resident> due = new HashSet<>(model.values());
            for (Iterator<Resident> agents = directory.iterator(); agents.hasNext(); churn(10, round % 2)) {
                Resident agent = agents.next();
                assertThat(due.remove(agent)).isTrue();
                assertThat(model.get(agent.name)).isSameAs(agent);
            }
            assertThat(due).noneMatch(agent -> agent.equals(model.get(agent.name)));
        }
    }

    @Test
    void aSearchReadsFewAgentsBesidesThoseThatItFinds() {
        churn(4 * NAMES, 1);
        Resident rare = add("a5-rare", "other-host");
        int host = state.totals.traits.numberOf("other-host");
        List<Resident> read = new ArrayList<>();

        assertThat(directory
                        .find("", "", traits -> Traits.host(traits) == host, read::add, 10)
                        .agents())
                .containsExactly(rare)
                .isEqualTo(read);
        assertThat(directory.find("a3", "", _ -> true, read::add, 10).agents()).hasSize(10);
        assertThat(read).hasSizeLessThan(300);
    }

    @Test
    void anAgentIsUnusualUntilSomeoneFindsThatItIsNot() {
        Resident agent = add("a5-hopper", "host");
        agent.wantedHost = "elsewhere";
        state.recount(agent);
        churn(NAMES, 1);
        assertThat(directory.unusual()).containsExactly(agent);

        agent.wantedHost = "";
        assertThat(state.totals.stillUnusual(agent)).isFalse();
        assertThat(directory.unusual()).isEmpty();
        assertThat(state.totals.unusualCount()).isZero();
    }
}
