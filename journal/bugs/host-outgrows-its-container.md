# A host ignored its container's memory

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** With 512 MiB, a host took agents until it was far larger.

**Cause.** Its profile had `-Xmx2g`, which overrides the JVM's own reading of the limit.

**Fix.** Half the memory, up to 2 GiB. The hosts of one supervisor share that half.

**Test.** The script.
