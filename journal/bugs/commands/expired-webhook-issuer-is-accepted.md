# A webhook whose issuer had expired still got commands

**Found by** a model that tested the fixes.

**How it showed.** A host that had called before the intermediate certificate ended went on sending in resumed sessions.

**Cause.** Only the first certificate's end was checked after a resumption.

**Fix.** So is that of each issuer that was valid when the session began. Servers often send an expired cross-certificate that no path needs.

**Test.** The script.

**Cost.** None.
