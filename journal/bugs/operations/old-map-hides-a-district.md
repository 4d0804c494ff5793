# `status`, `audit`, `events` and `retry --all` left out a district

**Found by.** A model, as a later tester of the core.

**How it showed.** Each took its map from a spare that was cut off, and exited with 0.

**Cause.** That of [listing-from-an-old-map](listing-from-an-old-map.md).

**Fix.** `audit` goes by the roster's map. `status` and `events` do unless the roster is stalled, which `status` then shows: both must work in an outage.

**Test.** `ListingTest.aServerWithAnOldMapHidesNoDistrict` covers the listing and `events`.

**Cost.** A call to the roster for each. `events` waits 3 s for one that is stalled.
