# A restore overlooked silent servers that were added after the backup

**Found by** a model, as tester.

**How it showed.** The backup's servers had been emptied, and three later ones were cut off with the hosts. The restore asked for no `--switched-off`. The old depot went on acknowledging mail, which was gone after the heal.

**Cause.** The operator's cluster file counted as later than the backup's map only if one of its added servers answered.

**Fix.** A silent one counts too, unless the file is of an earlier era, since a restore may have dropped that server.

**Test.** The fault script of this name, which runs on every commit.

**Cost.** None is known.
