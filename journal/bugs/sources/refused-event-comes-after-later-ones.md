# An event that the disk had refused came after later ones

**Found by** the station simulation, whose check excused it.

**How it showed.** A full disk refused an event and took the next. The station repeated both, and the first brought back an old position.

**Cause.** The spool kept no trace of what it had refused.

**Fix.** Before it writes a later event, the spool saves the digests of those that it has refused. Their repeats are gaps. One that nothing has passed is still delivered.

**Test.** `SpoolTest.anEventThatTheDiskRefusedNeverComesAfterALaterOne`. The simulation excuses a late event only in a run that has lost a spool.

**Cost.** One more write of the queue's head after a loss.

**What is left.** If the spool is lost as well, the repeat looks like an event of low priority. It is delivered after the new spool's gap.
