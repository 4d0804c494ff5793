# A take-over did not revoke a server that was named as switched off

**Found by** a model, as tester.

**How it showed.** `server-3` was added after the backup and the copy of the folder, so `init --like` gave a new server the same name. The restore passed over it in `--switched-off`, and clients still trusted the old one.

**Cause.** A name is revoked whole, and the check for used names did not read `--switched-off`.

**Fix.** The restore is refused if that flag names a new server that answers, and says how to get later names. A silent one may rightly be named, and is held.

**Test.** The fault script of this name.

**Cost.** Such a take-over needs a second `init --like`.
