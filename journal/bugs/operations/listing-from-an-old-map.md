# A listing left out a district

**Found by.** A model, as tester with a record of requests and a checker of its own.

**How it showed.** `hopmail agents` got its map from a spare that was cut off, missed the agent in a new district, and exited with 0.

**Cause.** Nothing checked that the map had every depot.

**Fix.** Each group's first answer names the depots that it has ever sent a parcel to. If the map lacks one, the client reads the roster's map and starts again, or fails. `retry --all` goes by the listing.

**Test.** `ListingTest.aServerWithAnOldMapHidesNoDistrict`.

**Cost.** A list of depots in each first answer. A listing needs the roster only when its map is behind.
