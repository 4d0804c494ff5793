# Renewed files that were unreadable for a moment were never used

**Found by.** A model, as tester of access.

**How it showed.** After `sudo cp` and `chown`, a server went on showing its old certificate.

**Cause.** A failure was remembered by the files' times, which `chown` does not change.

**Fix.** Files that could not be used are read again at each handshake, with one warning for each cause.

**Test.** `CredentialsTest.aRenewalThatCouldNotBeReadAtFirstIsTriedAgain`.

**Cost.** Two small reads for each handshake while the files are bad.
