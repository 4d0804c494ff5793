# Servers made for a restore lost the load balancer's name

**Found by** a model, as tester of `api_names`.

**How it showed.** The certificates from `hopmail init --like` lacked the name, unless the list of new machines repeated it. HTTPS through the balancer would have failed just after a disaster.

**Cause.** The names came along with the authority, and the new file's empty list then replaced them.

**Fix.** A file that has no `api_names` keeps the old cluster's.

**Test.** `InitCommandTest`.

**Cost.** None.
