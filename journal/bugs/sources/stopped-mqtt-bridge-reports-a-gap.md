# A stopped MQTT bridge reported a gap

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** After 19 of 40 stops by SIGTERM, the next run said that its folder was an older copy. Nothing was missing.

**Cause.** A stop interrupts the bridge's thread, which cuts short the write of a new stamp to the folder. The roster was given the stamp all the same.

**Fix.** An interrupted bridge ends before it tells the roster. A disk that refuses the stamp still gives a gap, since the next run cannot tell what it has lost.

**Test.** `MqttProgressTest.aStopWhileTheStampIsWrittenIsNoGap`.

**Cost.** None.
