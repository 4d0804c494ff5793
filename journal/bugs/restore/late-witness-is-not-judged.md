# A witness that had missed 128 elections was not judged

**Found by** a model, by reading, and then in the simulator.

**How it showed.** Every server went back to an image while the hosts were off. After 130 elections the hosts returned, and the depot served on without an acknowledged message.

**Cause.** A log's history was only in its rolls. Each repeats it, so it is cut to 128 terms, and an older landmark passed.

**Fix.** A snapshot keeps the terms that its roll has forgotten, and a leader looks there when its roll cannot tell. Only a transfer's first piece carries them.

**Test.** `WitnessTest.aWitnessThatMissedManyElectionsIsStillJudged`, which was an expected failure, and `HistoryTest.snapshotsKeepTheTermsThatRollsForgetAndPassThemToANewDisk`.

**Cost.** Level 7, and about 15 bytes of each snapshot for each election.

**What is left.** A fork can lie inside any term, so no summary of fixed size can judge every landmark. The list ends at 300,000 terms. Terms that were forgotten before level 7 stay forgotten.
