package dev.hopmail.core.log;

import dev.hopmail.core.node.Eras;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A server's note that one of its groups has committed, which it keeps apart from its data. It outranks a {@link
 * FoundingPermit}, so that emptied servers do not found that group again.
 */
public interface FoundingMark {
    /** For a member that has nowhere to keep one. */
    FoundingMark NONE = new FoundingMark() {
        @Override
        public boolean exists() {
            return false;
        }

        @Override
        public void leave() {}
    };

    boolean exists();

    void leave();

    /**
     * That group's. One of a later era counts, since emptied servers begin in the era of their cluster file. One of an earlier
     * era does not, since a restore may give the number to a new group.
     *
     * @param marks by group, the latest era in which it has committed
     * @param save keeps a group's era for the next process, and must not block
     */
    static FoundingMark of(int group, Eras eras, Map<Integer, Long> marks, BiConsumer<Integer, Long> save) {
        return new FoundingMark() {
            @Override
            public boolean exists() {
                Long era = marks.get(group);
                return era != null && era >= eras.own().number();
            }

            @Override
            public void leave() {
                if (!exists()) {
                    long era = eras.own().number();
                    marks.put(group, era);
                    save.accept(group, era);
                }
            }
        };
    }
}
