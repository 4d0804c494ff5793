# Both sites could fail over

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** Both ran every agent, and one side's acknowledged mail was then dropped.

**Cause.** Only servers were asked.

**Fix.** [The hosts break the tie](../../hosts-break-the-tie.md).

**Test.** `SplitSitesTest`, and the script.

**Cost.** A site that takes many hosts with it needs `--without-hosts`.
