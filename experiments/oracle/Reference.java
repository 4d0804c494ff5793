package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.GroupContext;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.function.Function;

/** The machine of objects, in a class loader of its own. Takes a snapshot's chunk, or an entry's format, clock and records. */
public final class Reference implements Function<Object[], Map<String, String>> {
    private final CompactRecords layout = new CompactRecords();
    private final DepotMachine machine;

    @SuppressWarnings("unchecked")
    public Reference(int group) {
        machine = new DepotMachine((GroupContext<DepotRecord>) Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[] {GroupContext.class}, (_, method, _) -> method.getName().equals("group") ? group : false));
    }

    @Override
    public Map<String, String> apply(Object[] input) {
        if (input.length == 1) {
            Chunks.unpack(DepotItem.class, (byte[]) input[0], machine.rules.state::restore);
            return Map.of();
        }
        machine.rules.format = (int) input[0];
        for (In in = new In((byte[]) input[2]); in.hasMore(); ) {
            machine.apply(layout.read(in, (long) input[1]), (long) input[1]);
        }
        return Describe.all(machine.rules.state);
    }
}
