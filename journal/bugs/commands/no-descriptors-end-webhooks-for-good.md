# A short lack of file descriptors ended a host's connectors for good

**Found by.** A model, as tester.

**How it showed.** A host could open no file at its first webhook command. With the limit back, every attempt failed with `NoClassDefFoundError` until a restart, and commands ended unknown though nothing was sent.

**Cause.** `HttpPost` opened its selector in a class initialiser, and the JVM never repeats one that has failed. Modbus went the same way, since the JDK's first socket loads a native library.
By reading, the JDK's trust store and its pollers for virtual threads also get only one try.

**Fix.** `FirstUse` initialises all of them as a connector is made, which is when its host starts.
Of Hopmail's other initialisers, `OpenFiles` loads a native library long after the start, in a client with many links. If that fails, it now assumes the usual limit of 1,024. That fallback has no test.

**Test.** `faults/commands/no-descriptors-end-webhooks-for-good`, over HTTP, HTTPS and Modbus.

**Cost.** A host with such connectors starts their threads, and reads its trust store, before any command needs them. A connector class of the user's own must see to its own initialisers.
