# Large deploys ended small servers

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** Three or four jars of 60 MiB ended servers with heaps of 256 MiB, again at each restart.

**Cause.** The roster's jars counted against the budget, but nothing asked the budget before taking one.

**Fix.** Each piece names the size of its jar. Old versions and other uploads make room, and a jar that still does not fit is refused at its first piece.

**Test.** `RosterTest`, and the script.
