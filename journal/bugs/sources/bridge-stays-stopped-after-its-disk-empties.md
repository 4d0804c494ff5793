# A bridge stayed stopped after its disk had emptied

**Found by** a model, testing the bridges.

**How it showed.** With 60 MiB left of 1 GiB, a sound agent still got nothing.

**Cause.** Records that came while the disk was full kept their memory until they were themselves delivered.

**Fix.** They give it up once there is room, which the bridge now goes on measuring.

**Test.** `SidingsTest.recordsThatMetAFullDisk…`

**Cost.** None.
