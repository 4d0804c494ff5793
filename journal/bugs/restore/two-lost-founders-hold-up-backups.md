# Two lost founders held up listings and backups

**Found by** a model, in a test.

**How it showed.** An added server's depot lost two servers before it formed, and every query waited for it.

**Cause.** Queries asked every depot, even one that could hold nothing.

**Fix.** The map marks such a depot as unused until the edit that first gives it a host. Listings, the audit and backups skip it. A listing reads the map again if any parcel has gone there, and a cut starts again if it has come into use.

**Test.** Three in `LostFounderTest`. Two older ones used the audit to wait for the depot to form, and now ask the depot itself.

**Cost.** A field of level 7. The depot still needs one of its founders to form, and they cannot be removed until then.

**What is left.** That wait is a bug, since nothing shows that it cannot be fixed. `LostFounderTest.oneOfTwoLostFoundersCanBeRemoved` is expected to fail. Two designs were weighed, and neither has been tried in code.

| Design | What stands in its way |
|---|---|
| Give both seats to other servers | The two may have committed the first roll between them. Back with their old maps they are a majority, and their landmarks would halt the new log. The third would have to prove that it never voted, and then never do so |
| Drop the unused depot from the map | No edit removes a group. Every leader keeps a link and checks for each depot, and a later depot must not get its number |
