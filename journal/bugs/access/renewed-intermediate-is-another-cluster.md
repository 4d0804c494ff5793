# A renewed intermediate made the cluster a stranger to its own backups

**Found by** a model, as tester of company chains.

**How it showed.** A company renewed its intermediate with the same key. `hopmail restore` then refused every earlier backup, `hopmail backup` refused its own folder, and `hopmail join` refused each machine's.

**Cause.** Links and data folders knew an authority by its key. Backups and the console went by its serial number, and cluster folders by its whole certificate.

**Fix.** All go by the key.

**Test.** `faults/access/company-chain-is-refused`.

**Cost.** None.
