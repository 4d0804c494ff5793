# A body that stalled on the line was called a bad request

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** The send got 400 with `retry: false`, though the same request then succeeded.

**Cause.** Any failure to read a body was taken for the request's fault.

**Fix.** It gets 408 `request-timeout`, with `retry: true`, on every route.

**Test.** The script of this name, and `SiteTest`.

**Cost.** None.
