# A long reason paused its agent, and its command was never given

**Found by** a model, which passed an alarm's text to `turn.because`.

**How it showed.** The agent paused with "a reason's name must have 1 to 200 characters". An empty text did the same. No page gave the limit.

**Cause.** A reason was checked as a name is.

**Fix.** Any text is taken, and is cut to 200 characters on one line.

**Test.** `HistoryTest.noTextOfAReasonStopsItsCommand`, in the test kit.

**Cost.** None.
