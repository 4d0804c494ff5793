# An unusable provider signed everyone out

**Found by.** A model tester of 0.7.0.

**How it showed.** `auth oidc` took a provider whose keys were at an `http://` address.

**Cause.** It read only the description.

**Fix.** It checks each address as a server would, fetches the keys, and wants one that Hopmail can use.

**Test.** `faults/access/unusable-provider-signs-everyone-out`.

**Cost.** None.
