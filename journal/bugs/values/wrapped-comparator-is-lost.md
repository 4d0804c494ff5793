# A comparator behind a view was lost

**Found by** a model, as tester of earlier testers' leads.

**How it showed.** A map that ignores case was stored through `Collections.unmodifiableMap`. The next turn's lookup gave null.

**Cause.** The check looked for a comparator on the outer object only.

**Fix.** The JDK's views hand out the spliterator of what they wrap, which gives its comparator. That also shows a set that goes by identity. Refusing
every view would have broken sound programs, and reflection would need `--add-opens`.

**Test.** `RoundTripTest.refused`, with eight kinds of view. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** One spliterator for each set or map that is written. Not measured.
