# A spare could not be put to work as the manual says

**Found by** a model, as tester of the operator's tools.

**How it showed.** `servers add`, repeated without `--spare`, failed with "two servers need the address".

**Cause.** With no name it chose the next free one. On a trial, with a name and no address, it chose a new port.

**Fix.** A command that gives a server's name or address, and contradicts nothing of it, means that server. So a repeat after a timeout works too.

**Test.** `OperationsTest.aTrialClusterIsOperatedUnderLoadAndKeepsItsData`, which now adds its server as a spare first.

**Cost.** None. On a trial, a command with neither a name nor an address still adds a server each time.
