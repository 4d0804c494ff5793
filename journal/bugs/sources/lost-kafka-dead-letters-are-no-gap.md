# A Kafka bridge did not report losing its dead letters

The offset passes a dead letter, so the file is its only trace. A bridge that had lost its disk went on in silence.

A note in the roster would have made commits wait for the roster. Instead, each committed offset names the folders that have kept dead letters,
with a count that the folder noted first. A new folder, or one with a lower count, is a `gap`. An added standby looks like a replacement, and reports one too.
An offset names the latest eight such folders. A file that goes missing beside its folder looks like a rotation, and is not reported.
