# Mail was open to all users in a data folder that existed

**Found by.** A model, as tester of 0.5.0.

**How it showed.** With `--data` on a folder of mode 0755, every user could read the log's files.

**Cause.** Only a folder that Hopmail made was private, and `wal` and `snapshots` took the umask's modes.

**Fix.** Each start sets those two to 0700. If they belong to another user, it can only warn.

**Test.** `DataFolderTest`.

**Cost.** Tools that read those folders must run as the server's user.
