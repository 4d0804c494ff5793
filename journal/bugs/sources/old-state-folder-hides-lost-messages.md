# An older copy of an MQTT bridge's folder hid lost messages

**Found by** a model, reading the code, and shown by another as tester.

**How it showed.** `FILE.state` was put back from a copy that lacked 300 acknowledged messages, and there was no gap.

**Cause.** The folder was checked only against notes inside it.

**Fix.** The note that counts the files holds the time at which its own file was made, and is made anew at each write to the folder. No copy shares that time, so a copy is a `gap`.

**What is left.** An image of the whole disk keeps those times, as does a copy that keeps the times of writes on a file system that has no others. That needs a witness outside the disk. The broker's session could hold one as a spare subscription,
but a broker may refuse that, or end the connection, which would stop a sound bridge.

**Test.** `SidingsTest.soIsAFolderThatIsPutBack…`, and `old-state-folder-hides-lost-messages`. `disk-image-hides-lost-messages` is expected to fail.

**Cost.** A folder that is moved to another disk gives one gap, though nothing may be missing. Two more syncs for each write to the folder.
