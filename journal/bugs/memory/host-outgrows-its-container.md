# A host ignored its container's memory

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** With 512 MiB, a host took agents until it was far larger.

**Cause.** Its profile had `-Xmx2g`, which overrides the JVM's own reading of the limit.

**Fix.** Half the memory, up to 2 GiB. The hosts of one supervisor share that half.

**Test.** The script.

**The `large-host` profile** starts with 1 GiB, and no JVM flag can make that the lesser of 1 GiB and a share. So it refuses to start where that does not fit
(`large-host-outgrows-its-container`).
