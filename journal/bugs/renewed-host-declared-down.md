# A renewed host was declared down when its old certificate ended

**Found by** a model, as tester of the fix that [ends links with their certificates](expired-and-revoked-linger.md), which caused it.

**How it showed.** A host's files were renewed in time. At the old certificate's end it was declared down, and its agents were recovered elsewhere.

**Cause.** A depot takes a closed link for a dead host within three ticks, which is sooner than a host dials again.

**Fix.** A link says whether either certificate that opened it is ending. The depot then gives the host as long as it gives a silent one. That covers
renewed servers too. A client repeats its calls on a new link, and members dial each other again, so neither needed a change.

**Test.** `RenewalTest`, in which the simulator ends one host's links or every machine's, and `NetworkTest.bothEndsKnowWhenTheCertificateThatOpenedALinkIsEnding`.

**Cost.** In a certificate's last ten minutes, a killed host is noticed only as fast as a frozen one.
