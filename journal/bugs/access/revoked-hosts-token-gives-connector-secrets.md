# A revoked host's token still fetched connectors' secrets

**Found by.** A model, as tester of 0.5.0.

**How it showed.** `join` succeeded after the revocation, and wrote a webhook's key into `cluster.toml`.

**Cause.** The roster checked only a token's time and use, and knew only a summary of its names.

**Fix.** A token's subject lists all its identities (`TokenSubject`). The roster refuses to store or redeem it if any is revoked. A token that 0.5.0 made for more than five is checked by the four names that it has.

**Test.** `RosterTest.aRevocationCancelsTheTokensOfThatIdentity`.

**Cost.** No new format. A machine needs a new token if one of its hosts is revoked before it joins.
