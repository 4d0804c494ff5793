# A large turn on a thin line deposed leader after leader

**Found by** a model tester, with `upload-on-thin-line-expires-commands rate=12000`. 0.5.0 has it too.

**How it showed.** At 12 kB/s a turn of 1 MB never committed, and its host's other agents stood still for minutes. Its depot had 25 elections in two minutes.

**Cause.** The turn's parts came over 0.8 s apart, so the leader counted its host as unheard. It handed over to a follower that heard the host's beats, and the turn began again.

**Fix.** For that count, a part of a large frame lasts 1.6 s. A host that is silent for much longer is declared down anyway.

**Test.** `NarrowLineTest.aTurnWhosePartsComeASecondApartDeposesNoLeader`.

**Cost.** A leader that goes deaf while most of its hosts send large frames hands over 0.8 s later.
