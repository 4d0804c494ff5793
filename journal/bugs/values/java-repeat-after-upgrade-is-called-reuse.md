# A Java caller's repeat across the upgrade was refused as other content

**Found by.** A model, as tester of the fixes to values.

**How it showed.** A `Client.post` that 0.3.0 had saved got `NUMBER_REUSED` when it was repeated. A caller that believed that would double it.

**Cause.** A lane keeps a digest of the bytes and the kind, which now have getters' marks and type arguments.

**Fix.** A repeat of a message that 0.3.0 saved is also compared in its spelling. [The first try](../mail/other-content-is-called-duplicate.md) did that for every message.

**Test.** `SlotDigestTest.aRepeatIsKnownThoughTheLastReleaseSpeltItsOriginal`.

**Cost.** A second digest, only where the first differs. A message that 0.3.0 saved under the kind `List` is matched by the same JSON as any `List<X>`.
