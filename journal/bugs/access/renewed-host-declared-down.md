# A renewed host was declared down when its old certificate ended

**Found by** a model, as tester of the fix that [ends links with their certificates](expired-and-revoked-linger.md), which caused it.

**How it showed.** A host's files were renewed in time. At the old certificate's end it was declared down, and its agents were recovered elsewhere.

**Cause.** A depot takes a closed link for a dead host within three ticks, which is sooner than a host dials again.

**Fix.** A link says whether either certificate that opened it is ending. The depot then gives the host as long as it gives a silent one. That covers
the end of a server's certificate too. A client repeats its calls on a new link, and needed no change.

A twin showed in a run that renewed three servers and two hosts under mail: the roster reported each server down and up. It now waits for silence too.
Two groups also changed their leaders, twice each. That was left, since the longest send took 0.15 s.

**Test.** `RenewalTest`, in which the simulator ends one host's links or every machine's, and `NetworkTest.bothEndsKnowWhenTheCertificateThatOpenedALinkIsEnding`.

**Cost.** In a certificate's last ten minutes, a killed host or server is noticed only as fast as a frozen one.
