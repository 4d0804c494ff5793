# A revoked identity could still act after its revocation had succeeded

**Found by.** A model, by reading.

**How it showed.** In the simulator, a record that a home had passed on was saved after its sender's revocation. A member that had not heard of a host's revocation took the lead, and committed that host's turns.

**Cause.** Only the group that a client called checked it. A leader whose map was behind its log turned clients away, but not hosts.

**Fix.** A depot checks a request's caller again as it arrives, and a home after it has waited for a newer map. A leader whose log counts more revocations than its map takes no request that was passed on, and no host's frame. Such a member says that it hears no host, so the lead leaves it and does not return until its map is current.

**Test.** `RevocationTest.anOrderThatWasOnItsWayDoesNotActAfterTheRevocation` and `aNewLeaderWithAnOldMapTakesNoTurnOfARevokedHost`.

**Cost.** One look-up for each request. A district waits for a handover if such a member is elected.
