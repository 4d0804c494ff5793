# An undeclared source got `duplicate` on a guess

**Found by** the expected failures of `UndeclaredReceiptsTest` (K7). K59, that finalising could miss such a source, has the same end.

**How it showed.** At level 7 a restarted counter, or a position that was skipped long ago, was answered `duplicate`.

**Cause.** Only level 7 took records with no declaration, and the client then guessed by their times.

**Fix.** This release cannot run at level 7, so every undeclared record is refused and stays unsettled. The guess is deleted, with all other code that served only a running cluster of that level.

**Test.** `UndeclaredSourcesTest`.

**Cost.** A cluster at level 7 cannot upgrade by rolling until 0.7.0 has finalised it.
