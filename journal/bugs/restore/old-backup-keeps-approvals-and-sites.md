# A restored backup of 0.6.0 could not fail over

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** On two sites it could not fail over until the upgrade was finalised, and nothing said so.

**Cause.** It was restored at level 7.

**Fix.** Nothing runs below level 8 now. Such a restore keeps approvals and holds too, so `--drop-limits` has gone.

**Test.** The script.

**Cost.** None.
