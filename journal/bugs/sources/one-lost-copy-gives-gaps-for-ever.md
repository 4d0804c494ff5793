# One lost copy gave gaps for ever

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** After one cut between a change's two reports, each later trip of that point was followed by a gap.

**Cause.** Each copy was paired with the oldest change that lacked one. [An earlier fix](second-report-acts-at-a-spare.md) had made those last.

**Fix.** It is paired with the newest.

**Test.** The script, and `EchoesTest`.

**Cost.** None.
