# A join as root locked the service out

**Found by.** A model tester of 0.7.0.

**How it showed.** The host could not read its own files at its next start.

**Cause.** Each replaced file belonged to whoever wrote it, with the mode 0600.

**Fix.** What root writes in another user's folder goes to that user, unless anyone may write there.

**Test.** `faults/access/join-as-root-locks-out-the-service`.

**Cost.** None.
