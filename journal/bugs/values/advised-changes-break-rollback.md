# The manual's way to change a message paused agents at a rollback

**Found by** a model that tested 0.5.0.

**How it showed.** After adding an optional field, or renaming one with an alias, the old code could not read what the new had written.

**Cause.** The advice worked in one direction only.

**Fix.** Both rows now begin with a deploy that can read the new form.

**Test.** `TwoVersionsTest` runs the advice in both directions. The script only checks that the old advice is gone.

**Cost.** One more deploy for such a change.
