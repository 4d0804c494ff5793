# An unknown outcome missed another spelling

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** With `Tie-4` unknown, another agent's command for `tie-4` was sent.

**Cause.** Unknown outcomes compared exact names, and holds folded ones.

**Fix.** They are indexed by the folded name, and follow the register under any spelling. A restore's lock covers every spelling too. The register gives no second spelling to another host.

**Test.** The script, and `DeviceHistoryTest`.

**Cost.** Two devices of one host whose names differ only so now block each other.
