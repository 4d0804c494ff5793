# An MQTT bridge did not notice that a file of waiting messages was gone

**Found by** a model, reading the code.

**How it showed.** With one of two files deleted, a restarted bridge delivered the other and reported nothing. A flipped bit in a field's name ended it with a null pointer.

**Cause.** Only a file's own name told what it must have. A line's digest left out its topic, origin, trace and past.

**Fix.** A note beside the folder counts its files. It is synced before a new file's messages are acknowledged, and before a delivered file is deleted, so no crash looks like a loss or hides one.
If the note is gone too, the broker's session is the witness: to resume one that the folder has never met is a `gap`. The digest covers the whole line.
A folder that is put back from an older copy of itself [came later](old-state-folder-hides-lost-messages.md).

**Test.** `SidingsTest.aFileThatIsMissing…` and the two after it, `noFlippedBit…`, and `MqttBridgeTest.soIsAFolderThatWasLost`.

**Cost.** Two more syncs whenever files come or go. A bridge that gets a new folder reports a gap though nothing may have waited, as does one that leaves 0.5.0 only after the upgrade is finalised.
