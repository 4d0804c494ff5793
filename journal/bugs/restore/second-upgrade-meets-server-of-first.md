# A second upgrade took the era of the first from a spare

**Found by** a model tester of 0.5.0.

**How it showed.** An upgrade from 0.4.0 added a spare and was taken back. At the second upgrade that spare ran again. Nothing was locked, and a replay worked a breaker twice. In a busier run its witness halted the roster.

**Cause.** Data of 0.4.0 has no era, and took the first that any server named. So both upgrades had one era, and hosts saw no going back.

**Fix.** Such data takes its first era only from a server of its own map. The spare then meets a higher era, and stops.

**Tests.** `ErasTest.dataWithNoEraTakesItsFirstOnlyFromAServerOfItsMapButARestoredOneFromAny`, and the fault script of this name.

**Cost.** A server that sleeps through that upgrade, and through the replacement of every other server, needs an empty folder.
