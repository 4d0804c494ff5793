# A home that alone went back forgot a retirement

**Found by** a model, as tester of restore and upgrade, while the fixer of [its twin](restored-home-loses-moved-agent.md) found it in the simulator.

**How it showed.** After `restored --accept-loss`, mail for an agent that had retired since the homes' copy neither landed nor came back.

**Cause.** Its depot had deleted it, so only the home had known.

**Fix.** The step refuses such a copy, as the twin's file describes. If the depot is restored too, `--accept-loss` [has to pass it](home-that-went-back-spoils-later-backups.md).

**Test.** `RestoredHomeTest.aCopyFromBeforeABurialIsRefused`, which failed first.

**Cost.** See the twin.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `SalvageTest`.
