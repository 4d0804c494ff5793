package dev.hopmail.runtime.host;

import dev.hopmail.api.Agent;
import dev.hopmail.core.host.Code;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The agent types that the class path lists in {@code META-INF/services/dev.hopmail.api.Agent}. */
public final class BuiltInCode implements Code {
    private final Map<String, Supplier<Agent>> types = new TreeMap<>();

    public BuiltInCode() {
        Map<String, Class<?>> classes = new HashMap<>();
        ServiceLoader.load(Agent.class).stream().forEach(provider -> {
            String type = provider.type().getSimpleName();
            Class<?> rival = classes.put(type, provider.type());
            if (rival != null) {
                throw new IllegalArgumentException(
                        rival.getName() + " and " + provider.type().getName() + " are both the agent type " + type);
            }
            types.put(type, provider);
        });
    }

    public Set<String> types() {
        return Collections.unmodifiableSet(types.keySet());
    }

    /** There is nothing to fetch. A type from a bundle then fails by its name. */
    @Override
    public void require(long bundle, Runnable ready) {
        ready.run();
    }

    @Override
    public long bundle() {
        return 0;
    }

    @Override
    public Agent instantiate(String type) {
        Supplier<Agent> maker = types.get(type);
        if (maker == null) {
            throw new IllegalArgumentException("this host has no agent type '" + type + "', only " + types.keySet());
        }
        return maker.get();
    }
}
