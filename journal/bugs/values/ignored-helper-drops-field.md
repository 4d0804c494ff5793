# An ignored helper dropped a field

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** A class had a list `open` and `@JsonIgnore boolean isOpen()`. The turn committed, and the state was `{}`.

**Cause.** Jackson ignores a whole property if any member of its name is ignored, and the comparison excused the field by the method's name alone.

**Fix.** Only a field's own getter, with its type and no arguments, leaves it out (`Helpers`). Any other ignored method gets a property name of its
own, so the field is kept.

**Test.** `HelperMethodTest.anIgnoredMethodLeavesOutOnlyTheFieldThatItGets`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** It [showed fields that were meant to be hidden](ignored-getter-now-leaks-field.md), until the rule was widened.
