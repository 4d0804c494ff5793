package dev.hopmail.core.client;

import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.Epoch;

/**
 * What the records of one call have in common.
 *
 * @param declaresRestarts whether the source has said how its positions go on. If not, its records are refused
 * @param createAs the type with which to create the agent, or empty
 */
record SourceOptions(Declaration declaration, boolean declaresRestarts, String createAs) {
    static final SourceOptions NONE = new SourceOptions(Declaration.NEVER_RESTARTS, false, "");

    SourceOptions in(Epoch epoch) {
        return new SourceOptions(declaration.in(epoch), true, createAs);
    }

    SourceOptions counting(long first) {
        return new SourceOptions(declaration.counting(first), declaresRestarts, createAs);
    }

    SourceOptions deliveredOnlyAfterJump() {
        return new SourceOptions(declaration.deliveredOnlyAfterJump(), declaresRestarts, createAs);
    }

    SourceOptions creating(String type) {
        return new SourceOptions(declaration, declaresRestarts, type);
    }
}
