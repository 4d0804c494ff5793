# A backlog doubled changes that came in two forms

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A point changed 17 times while its line was down. The copies came after all 17 first reports, and each acted again.

**Cause.** `Echoes` keeps 16 changes of a point. The dropped one's copy was new, and made it forget the rest.

**Fix.** It counts the dropped changes that await a copy, and so many reports with a time are gaps. The count ends after five minutes of connection in which it has not changed.

**Test.** The script, and `EchoesTest`.

**Cost.** A point whose station begins to send only stamped reports gives up to that many gaps. [A later fix](stamped-events-pay-for-unstamped-ones.md) counts by value instead.
