# A host could miss its one live seed for over a minute

**Found by** a model, in one run of `running-host-finds-restored-cluster`.

**How it showed.** After a restore onto new machines, a running host had not found the cluster in 60 s.

**Cause.** A host without a depot asked one seed every 5.6 s, drawn at random. With one live seed of four, eleven draws all miss it 4 times in 100. That run's logs were not kept, so this is the likely cause and not a proved one.

**Fix.** It asks its seeds in turn.

**Test.** `DepotLinksTest.everySeedIsTriedBeforeAnyIsTriedAgain`.
