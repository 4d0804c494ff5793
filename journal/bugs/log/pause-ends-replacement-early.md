# A short pause of the old server let a lagging one take its place

**Found by.** A model, as tester of [the fix before it](replacement-ends-before-it-is-safe.md).

**How it showed.** The old server was paused for 2 s now and then, and `servers replace` called it safe to switch off. One more kill then stopped the depot for 52 s.

**Cause.** A voter counted as lost if it was silent or behind at that one moment.

**Fix.** It counts as lost only after 30 s of silence.

**Test.** `LateNewcomerTest.norOfOneThatOnlyPauses`, which failed without the fix, and the script.

**Cost.** A lagging newcomer replaces a lost server up to 30 s later.
