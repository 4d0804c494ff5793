# A drill took over the cluster in use

**Found by** a model tester of 0.5.0.

**How it showed.** One of a drill's machines was wiped and added to the live cluster as a spare, while the other two still ran. Every live server set its data aside, and joined the drill's era empty.

**Cause.** The spare had a drill server's name, address and authority. The drill dialled it, and any server's word raises an era.

**Fix.** A drill's servers and hosts name another cluster in their greetings, which is judged before any era is heard. A live cluster of 0.5.0 refuses that too.

**Tests.** `NetworkTest.aDrillsEraReachesNoServerOrHostOfTheClusterInUse`, and the fault script of this name.

**Cost.** None. A drill that 0.5.0 made is not marked as one, and must be deleted.
