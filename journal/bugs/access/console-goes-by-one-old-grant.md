# The console went by one old grant

**Found by.** A model tester of 0.7.0.

**How it showed.** A search missed an agent in the reader's second region, and "Retry failed" was refused for an operator of one region. After a change of grants the emergency stop covered the old regions. With no grant left, the banner blamed the cluster.

**Cause.** Grants were read as the page loaded, and only the first one filled the filter. `GET /v1/retry` took no region.

**Fix.** The page reads its grants every 2 s. Searches and retries ask once for each grant, and merge the answers.

**Test.** `followsItsGrants` in the console's `test/tour.ts`.

**Cost.** One more small poll, and a listing for each grant.
