# Dead letters were lost once their file had been rotated

**Found by** a model, as tester.

**How it showed.** The file was compressed while a bridge ran. Twenty later dead letters were acknowledged to the broker, and were in no file.

**Cause.** The bridge opened the file once, and went on writing to it after its name was gone.

**Fix.** It is open only from a write to its sync, as a host's is. A new file's name is synced too.

**Test.** `BridgeTest.aFileOfDeadLettersThatIsMovedAway…`, and `rotated-dead-letters-are-lost`.

**Cost.** An open for each sync. A tool that reads the file and then deletes it still loses what comes in between, so the manual says to rename it first.
