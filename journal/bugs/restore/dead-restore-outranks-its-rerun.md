# A dead restore came back over the one that was run in its place

**Found by** a model, as tester.

**How it showed.** The servers lost power when only one had noted a restore's announcement, and that one stayed off. The restore was run again, and mail was acknowledged.
When the lost server returned, all switched to the first restore's data, and that mail was gone. The first command's clock had been ten minutes fast.

**Cause.** A server told a restore of the era that it had staged only from memory. After a restart it left out its sealed folder and its promise, so the second restore chose a lower era.

**Fix.** A server counts every era that it has sealed, promised or begun, as its disk has them. It also promises no era below one that binds it, which two overlapping restores could ask for.

**Tests.** `StrayServersTest.aRestoreThatOnlyALostServerHasBegunDoesNotReturnOverTheNext` and `aServerThatHasPromisedAnEraPromisesNoLowerOne`, and the fault script `dead-restore-outranks-its-rerun`.

**Cost.** One more listing of the data folder at a server's start.
