# The console misnamed failures, and cut long values

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** A failed read "may or may not have taken effect". A stopped `hopmail console` was "the cluster is out of reach". A value ended after 4,000 characters.

**Cause.** The client had one text for every timeout, and the page one for every failed poll.

**Fix.** A read has its own text, in every client. Only an answer can blame the cluster. A button shows a long value, or a state of many keys, whole.

**Test.** The tour, and `stalled-cluster-reports-no-hosts`.

**Cost.** None.
