# Replacing a server that had left succeeded

**Found by** a model tester.

**Symptom.** `servers replace` exited with 0 for a removed server, whatever heir it named.

**Cause.** The check for a repeated order held for an empty list of moving groups.

**Fix.** It is refused if the heir has no group. An heir that has groups still passes, since the map cannot tell that from a repeat.

**Test.** `SecondReplaceTest.aServerThatHasLeftHasNothingForASpareOrAStranger`, which failed first, and the script of this name.

**Cost.** None.
