# A start cache holds machine code

A utility may run `hopmail prepare` once and put the result in the image for all its substations. The caches held about 650 method adapters each, compiled for the processor that made them.
JDK 25 does not check that, and [others have seen](https://github.com/adoptium/adoptium-support/issues/1507) it end with an illegal instruction on an older processor. No such crash of Hopmail was seen.

The caches are now made with `-XX:-AOTAdapterCaching`. `faults/operations/start-cache-holds-machine-code` asks the JVM what they hold.
