package dev.hopmail.core.host;

import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.Names;
import org.jspecify.annotations.Nullable;

/** Which bundle each agent runs. Until a canary's jar is here its share runs the active one, so nobody waits for a candidate. */
final class CodeChoice {
    private final Code code;
    private final Runnable onDropped;
    private volatile @Nullable Canary told;
    private volatile @Nullable Canary trying;

    /** {@code onDropped} hears that no agent is to run a candidate any more. */
    CodeChoice(Code code, Runnable onDropped) {
        this.code = code;
        this.onDropped = onDropped;
    }

    /** From any thread. */
    long bundleOf(String agent) {
        Canary canary = trying;
        return canary != null && canary.includes(agent) ? canary.version() : code.bundle();
    }

    void follow(@Nullable Canary canary) {
        told = canary;
        review();
    }

    /** Fetches the candidate, and puts it to use once it is here. */
    void review() {
        Canary before = trying;
        Canary now = told != null && code.prefetch(told.version()) ? told : null;
        trying = now;
        if (before != null && now == null) {
            onDropped.run();
        }
    }

    /** The step that agents here follow. */
    @Nullable
    Canary trying() {
        return trying;
    }

    /** The id of the canary that a failure here counts against, or 0. Its mail may harm agents that do not run it. */
    long blamed() {
        return told == null ? 0 : told.id();
    }

    /** The same for a rejection, which counts only if the share has either end. From any thread. */
    long blamed(String receiver, String sender) {
        Canary canary = told;
        boolean deployed = !sender.startsWith("@") && !sender.startsWith(Names.BROADCASTS);
        return canary != null && (canary.includes(receiver) || (deployed && canary.includes(sender))) ? canary.id() : 0;
    }
}
