# The Python sender forgot that a message might have been saved

**Found by** a model, from reading the client.

**How it showed.** A send timed out although it was saved, and `flush` then met `fenced`. That error said that the message never would be saved, so its caller would send it again.
After a refusal that was in doubt, the next message took the same number. An equal one would have been acknowledged as a repeat, and lost.

**Cause.** Doubt belonged to one call, and not to the lane.

**Fix.** A lane keeps its doubt until an acknowledgment. A refusal meanwhile is in doubt, and ends the lane.

**Test.** `test_doubt_outlasts_the_call_in_which_it_arose` and `test_a_number_that_is_in_doubt_is_never_given_to_another_message`, against scripted servers.

**Cost.** None.
