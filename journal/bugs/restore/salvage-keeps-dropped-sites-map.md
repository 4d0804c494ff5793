# A salvage kept the dropped site's map

**Found by** a model tester of 0.7.0.

**How it showed.** After both sites had failed over, `--prefer` named east. East's new host was gone, its agent handled no mail, and a breaker acted without its approval.

**Cause.** The salvage took the map with the highest version. Two sites number their maps apart.

**Fix.** Once a roster has forked, the chosen roster's map counts. The other side adds only its revocations, approvals and limits. Servers that either side has added are asked for their logs.
That at first failed for a server that the kept site had added: once the line was mended, its servers took the other side's higher map. Servers that know of a split now take no map.

**Test.** The script, and `SplitSitesTest`.

**Cost.** An approval that the kept site removed comes back, if the other still has it.
