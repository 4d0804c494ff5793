# Keys that moved refused everyone

**Found by.** A model tester of 0.7.0.

**How it showed.** Servers asked only the old address until they restarted.

**Cause.** The provider's description was read once.

**Fix.** It is read again with each fetch of the keys, and for a login after five minutes. The old one lasts through an outage.

**Test.** `faults/access/moved-keys-refuse-everyone`.

**Cost.** One more request for each fetch.
