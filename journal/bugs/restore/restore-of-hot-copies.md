# Copies of running servers restored as healthy

**Found by** a model, as tester of the operator's tools, in the second wave.

**How it showed.** Folders were copied file by file under load. After the restore agents were gone, or disagreed about their mail, and `status` was healthy.

**Cause.** Each group ended at another moment, even within one folder, and nothing compared them.

**Fix.** [The hold and its step](restore-of-copies-made-in-turn.md), which compares groups and not servers. The note of the last start lies with the log, since this backup took only `format`, `map`, `wal` and `snapshots`. Mail alone [is proof too](../log/uneven-copies-lose-mail.md).

**Test.** `RestoreTest.copiesFromBeforeAndAfterAHopAreRefused`, whose folders each hold two moments.

**Cost.** None more.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `SalvageTest`.
