# Two lost founders held up listings and backups

**Found by** a model, in a test.

**How it showed.** An added server's depot lost two servers before it formed, and every query waited for it.

**Cause.** Queries asked every depot, even one that could hold nothing.

**Fix.** The map marks such a depot as unused until the edit that first gives it a host. Listings, the audit and backups skip it. A listing reads the map again if any parcel has gone there, and a cut starts again if it has come into use.

**Test.** Three in `LostFounderTest`. Two older ones used the audit to wait for the depot to form, and now ask the depot itself.

**Cost.** A field of level 7. The depot still needs one of its founders to form, and they cannot be removed until then.

**What is left.** That wait is a bug, since nothing shows that it cannot be fixed. `TwoLostFoundersTest` is expected to fail. Dropping an unused depot from the map might do, and has not been tried.
