# A restarted host stayed drained

**Found by** a model, as tester of leads from reading the code.

**How it showed.** A host's word of its shutdown reached the roster after its next run had started, and drained it for good.

**Cause.** The roster obeyed any copy. A supervisor also answered a starting host from its own map, so the roster might never hear of the new run.

**Fix.** The roster's leader counts each host's reports, and takes only one that names the present count. Every start now reaches the roster, also through a server whose map lacks the host. The counts are not stored, and each leader starts them at random.

**Test.** `RosterOrdersTest.aHostsLateWordOfItsShutdownDoesNotDrainItsNextRun`.

**Cost.** Two calls to the roster, with no commit, as a host starts. Not measured.
