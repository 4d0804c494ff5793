# A host's crash ended servers, when its agents had full outboxes

**Found by.** A model, as tester of mail.

**How it showed.** 40 agents with 7.4 MiB of waiting mail each all left at once.

**Cause.** Credit and pace went by a weight that left out the outbox, effects and replies. Each parcel was compared with the room alone, not with those under way.

**Fix.** Credit and pace use the footprint, as the budget does. Large parcels to all depots share `Headroom.transit`. Those for a depot that is out of reach hold no place, and their encoding is dropped. The old weight stays among a parcel's bytes, since it is part of the format.

**Test.** `TransitTest.aDrainCountsTheMailThatAgentsCarry`.

**Cost.** Large agents move fewer at a time, and an agent's own hop may wait behind a drain's. Not measured.
