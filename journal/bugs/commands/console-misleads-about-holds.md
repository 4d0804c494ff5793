# The console misled about holds

**Found by** a model tester of 0.7.0, in Chromium.

**How it showed.** It said that nothing is held while groups were silent. A stop that was pending in one of two regions was reported as in force. A released hold came back as in force, and the stop's dialog stayed so after a release. A misspelt device got no warning.

**Cause.** It showed an answer's first paragraph, once, and ignored what the answer said of silent groups.

**Fix.** It shows an incomplete list as such, and a hold that the roster has not confirmed as unconfirmed. The whole answer is shown, even if its dialog was closed, and is read again every 2 s. No client calls a hold in force that a newer book lacks.

**Test.** Four steps of the console's tour, and `HoldAnswersTest.aReleasedHoldIsNotInForceAtADepotThatHasYetToHear`.

**Cost.** An open dialog lists the holds every 2 s.
