# A hold missed a name that looked the same

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A hold on `HAUPTSTRASSE-1` did not stop `Hauptstraße-1`. Nor did one with a variation selector, a Hangul filler or a hyphen bullet. Approvals missed the same five.

**Cause.** The fold changed case one code point at a time, dropped only the category Cf, and normalised before it dropped.

**Fix.** `HoldScope.fold` drops every default-ignorable code point, takes the whole string's capitals, and normalises last. Names that require approval are still stored in the old form, so that 0.7.0 matches them after a step back. They are folded again to be compared.

**Test.** The script, and `HoldAnswersTest.namesThatLookTheSameAreOneDevice`.

**Cost.** An index of those names on each server.
