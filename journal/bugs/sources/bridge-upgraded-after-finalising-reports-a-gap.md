# An MQTT bridge that leaves 0.5.0 after finalising reports a gap

**Found by** a model, as tester of the fix for [a missing folder](missing-waiting-file-is-no-gap.md).

**How it showed.** The cluster was finalised, and then a bridge was upgraded in place. It reported a `gap`, though nothing was missing.

**Cause.** It resumed a session of which it had no note, and 0.5.0 writes none.

**Fix.** None in code. Take a second run, in which a new bridge made the session, kept acknowledged messages on disk, and lost its folder. In both, the next bridge finds a session, level 7 and no notes.
To keep silent in the first would hide the loss in the second. Only a mark outside the folder could part them, and a mark in the session [could stop a sound bridge](old-state-folder-hides-lost-messages.md).
So the gap stays, and the recipe and the changelog say to upgrade bridges before finalising.

**Test.** The fault script of this name is expected to fail. Its `--control` keeps to the recipe's order, and passes.

**Cost.** One false `gap` for each bridge that is upgraded late.
