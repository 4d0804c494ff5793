# Many slow readers of a state under 1 MiB ended a server

**Found by.** A model, as tester of clients and connectors.

**How it showed.** Each held 900 KB, and was charged 32 KiB.

**Cause.** Only a state that comes in pages was charged.

**Fix.** [Every state is charged as it arrives](many-reply-reads-end-servers.md).

**Test.** Its script, which `.ci/run` requires to pass.

**Cost.** Such readers get 429.
