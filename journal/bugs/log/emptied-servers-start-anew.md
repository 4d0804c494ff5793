# Emptied servers passed for the old cluster

**Found by** a model, by reading. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** Every server's disk was emptied. The old host ran a second agent of the same name, and `status` was healthy. The host also gave up the landmark that showed the loss.

**Cause.** A landmark under another key was taken for one of an earlier era, or for a forgery, and was replaced.

**Fix.** A host keeps each landmark with its era, and shows none of another. No member hears a host whose landmark its log did not issue (`group/Strangers`). The host runs nothing and keeps the landmark, and `status` has the alert `begun-anew`.
The group does not halt, since a stolen host could claim the same. Depots tell each other and the homes how many such hosts they hear. While that is most of the cluster's, mail, reads, listings and creations are refused as `halted`.

**Test.** `WitnessTest.hostsOfAClusterWhoseServersWereAllEmptiedKeepTheirLandmarksAndRunNothing`, which failed first, and `serversThatWereAllEmptiedRefuseClientsUntilTheHostsAreEmptiedToo`.

**Cost.** A count in each announcement, at level 7. A host that changes between 0.5.0 and this release is no witness until its first beat has been answered. A member with an empty log answers no host that has a landmark.

**What was left.** The refusal [could lapse](emptied-servers-serve-again.md), and it [began only with a host's word](../restore/emptied-servers-serve-before-any-host.md).
