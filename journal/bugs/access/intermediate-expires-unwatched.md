# A company's intermediate could expire with no alert

**Found by** a model, from reading the code.

**Cause.** The `certificate` alert and its metric went by a node's own certificate, which lasts two years however soon its issuer ends.
Browsers and other HTTP clients check the whole chain.

**Fix.** Both go by whichever certificate of the chain ends first. Readiness still goes by the node's own, since links trust the authority by its key.

**Test.** `CompanyAuthorityTest.aNodeReportsTheEndOfAnIntermediateThatEndsBeforeItsOwnCertificate`.
