# After a third region was added, no server could be replaced

**Found by.** A model, as tester of the operator's tools.

**How it showed.** Every `replace` and `remove` was refused as unsafe, and new servers took no groups.

**Cause.** A move had to end fully spread, which no single move from three members in one region can.

**Fix.** A move is accepted if no region then holds more of the group than one did before.

**Test.** `PlacementRuleTest.aGroupFromBeforeThereWereThreeRegionsCanStillBeRepaired`, which also shows the old rule refusing.

**Cost.** None.
