package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Union;
import dev.hopmail.core.depot.state.AgentImage;

/** What a parcel holds. It must encode to the same bytes on every member. */
@Union({Newborn.class, AgentImage.class})
public interface Cargo {
    /** Roughly its encoded size. */
    long weight();

    /** The heap that it takes. */
    default long footprint() {
        return weight();
    }
}
