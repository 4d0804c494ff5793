# A parcel from a snapshot lost its recalls

**How it showed.** In a simulation, two members of a depot held different bytes for one parcel. One lacked an operator's order to discard some of the agent's mail. Had that member come to lead, the mail could have been delivered, or the target given pieces of two encodings.

**Cause.** A member that loads a snapshot packs each parcel again, from an agent that has none of its letters yet. An empty outbox left its recalls out of its image.

**Fix.** An image has whatever recalls its outbox has. They end when its last letter leaves, so the test for emptiness was not needed.

**Test.** `QueuesTest.aParcelThatIsPackedAgainFromASnapshotKeepsItsRecalls`.
