# A timer that would free memory waited behind one that needed it

**Found by** a model, in a test.

**How it showed.** A collector's `memory-held` alert never cleared.

**Cause.** A host fired only an agent's earliest timer. The hold also outlived a timer that was cancelled.

**Fix.** After 10 s the depot lets the other due timers fire, one a second (`Overtaking`). The hold ends once its timer is gone or set again.

**Test.** Four in `PassesTest`.

**Cost.** A frame of level 7. Timers fire out of order in such a wait, and each that must wait too costs a load of the agent.

**What cannot be fixed.** Take one sender's two messages, of which the first needs room and the second would free it. Running the first breaks the budget, running the second breaks their order, and dropping the first loses mail. So both wait.
