# A running Python client never used its renewed certificate

**Found by** a model that tested 0.5.0.

**How it showed.** It failed with `unauthenticated` once the old certificate ended.

**Cause.** It loaded its files once.

**Fix.** It loads them again when one has changed, and drops connections that used the old ones.

**Test.** `test_credentials_that_are_replaced_are_used_without_a_restart`, and the script.

**Cost.** Three `stat` calls for each request.
