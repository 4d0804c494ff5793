# The record check took an earlier hop's failure for a later hop's

**Found by** a model that ran the record check, with seed 1701 in layout `district1`.

**How it showed.** "A command follows its agent's hop" failed once, though the command had acted where its agent last asked to go.

**Cause.** The notice of a failed hop had waited 9 s in a backlog, and the judge paired it with a later request for that host. The product was not at fault.

**Fix.** A notice is an earlier hop's if mail behind it was saved before the request, and the agent had asked for that host earlier. A second reader asked for that last condition. The record was judged again, and not run again.

**Test.** `rescue_after_a_failed_hop` in `test_judge.py`, with its near miss.

**Cost.** None.
