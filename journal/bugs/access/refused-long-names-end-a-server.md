# Refusals of long names ended a server

**Found by.** A model, as tester of 0.5.0.

**How it showed.** About 53 refused drains of a host with a name of 7 MiB filled the heap.

**Cause.** A refusal quoted the name, and the roster keeps the last 256 refusals.

**Fix.** A refusal or HTTP problem of over 8,000 characters is cut to 2,000 where it is made, and each part of the roster's audit entries has at most 2,000. Refusals in older logs are cut as they are replayed.

**Test.** `RosterTest.aRefusalKeepsLittleOfALongName`.

**Cost.** None.
