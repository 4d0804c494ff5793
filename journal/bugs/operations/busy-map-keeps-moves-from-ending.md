# No move ended while the map kept changing

**Found by.** A model, as tester of 0.7.0.

**How it showed.** With five drains a second, a replacement of 3 s had not ended after 40 s.

**Cause.** Any new version of the map voided what a leader had seen of its move, and the roster dropped reports from older maps. Each version also restarted the time that a newcomer is given.

**Fix.** Both go by the version at which that group last changed, `Topology.unchangedSince`. A process that takes a whole map counts from that one.

**Test.** `faults/operations/busy-map-keeps-moves-from-ending`, and `MemberMovesTest.aMoveEndsThoughTheMapHasChangedSinceItsReport`.

**Cost.** None. A server still deletes a group's data only when its map is exactly the roster's.
