# An order to a drill turned the real cluster's folder to the drill

**Found by** a model, as tester.

**How it showed.** From the real folder an admin gave one order to a drill, with `--seeds`. Later sends and revocations from that folder succeeded, at the drill.

**Cause.** Orders write the roster's map to a folder with the same name and authority. A drill has both.

**Fix.** A folder follows a map only if both are a drill's, or neither is.

**Test.** `KitTest.aFolderDoesNotTakeADrillsServers`, and the script, which failed first.

**Cost.** None.
