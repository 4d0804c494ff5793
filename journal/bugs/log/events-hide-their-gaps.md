# A list of events left out districts and servers in silence

**Found by.** A model, while fixing [old maps](../operations/old-map-hides-a-district.md).

**How it showed.** While the roster did not answer, a client with an old map listed no event of a new district, and did not say so. Nor did it say when members had not answered.

**Cause.** Events matter most during an outage, so the list is made from whatever answers. Nothing marked what it lacked.

**Fix.** The list ends with an `incomplete` event that names the gap (`client/EventList`). The command shows it under any subject. Failing the list, as `audit` does, would take it away when it is needed.

**Test.** `ListingTest.eventsLeaveOutNoDistrictInSilenceWhileTheRosterDoesNotAnswer` and `eventsSayThatSomeMembersDidNotAnswer`. As an expected failure, the first accepted only a whole list or an error, so it was replaced.

**Cost.** One more kind of event.
