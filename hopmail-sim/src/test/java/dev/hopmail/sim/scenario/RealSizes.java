package dev.hopmail.sim.scenario;

import java.lang.reflect.Field;
import org.openjdk.jol.info.GraphStats;

/** The heap that objects take, with all that they refer to. */
final class RealSizes {
    static {
        // Or it cannot look into records.
        System.setProperty("jol.magicFieldOffset", "true");
        System.setProperty("jol.skipDynamicAttach", "true");
        System.setProperty("jol.skipHotspotSAAttach", "true");
    }

    private RealSizes() {}

    static long of(Object... roots) {
        return GraphStats.parseInstance(roots).totalSize();
    }

    /** To measure a part of an owner that also refers to its whole simulation. */
    static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
