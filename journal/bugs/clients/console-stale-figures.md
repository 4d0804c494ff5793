# The console showed old or unknown figures as current

**Found by.** A model, as tester of the console, in Chromium.

**How it showed.** A large state kept its values with no mark. A host whose depot was silent had "0 agents". Old rows stayed under a new filter. A slow cluster was blamed on the console's server.

**Cause.** Each view lacked a state for "not known now", and a poll gave up before the gateway did.

**Fix.** A large state says when it was read, an unknown count says so, a new filter clears the rows, and a poll outwaits the gateway.

**Test.** `marksOldAndUnknownFigures`, in the tour. The longer wait has no test.

**Cost.** A hung poll is replaced after 20 s, not 10. The banner still comes after 6.
