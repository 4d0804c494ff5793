# A forgotten lane took a repeat for new

**Found by.** It was a known limit. A model tester of 0.5.0 showed the double.

**How it showed.** After its client had closed 4,100 other lanes at an agent, a job's repeat acted again.

**Cause.** An agent kept each client's last 4,096 closed lanes, and dropped the oldest.

**Fix.** From level 7 none is dropped. A client with that many is refused new names, and may still open its old ones. An admin makes room with `hopmail lanes --forget`.

**Test.** `SenderTest.aNewLaneIsRefusedBeforeAClosedOneIsForgotten`, and `sendersThatCloseWithNothingInDoubtUseUpNoLanes` for plain use.

**Cost.** A new order and an old rule. A program that closes a lane of a new name for each job, by HTTP, Python or `closeLane`, stops after 4,096 jobs at one agent. Until room is made, `hopmail send` under that identity needs a lane that exists.
