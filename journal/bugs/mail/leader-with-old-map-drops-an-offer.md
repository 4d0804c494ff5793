# A host never got its session from a leader whose map was late

**Found by.** A model, with seed 102506 of the simulator.

**How it showed.** A minute after healing, a host and its leader exchanged beats, but none of its seven agents ran.

**Cause.** [An earlier fix](../access/order-acts-after-revocation.md) has a leader whose map lacks a revocation obey no host. It dropped their frames and kept their links, but a host sends an offer,
a turn or a result only once on each link. If the map came before another member took over, the offer was never answered.

**Fix.** Such a leader closes the link on which it drops anything but a beat. The host dials again, and is welcomed at its first beat after the map has come.

**Test.** `RevocationTest.aHostWhoseOfferCameBeforeTheLeadersMapGetsItsSession`, which failed without the fix.

**Cost.** One more dialling for each host of such a leader.
