# One agent held up an MQTT bridge at a broker with a small window

**Found by** a model, testing the bridge.

**How it showed.** With a window of 100, a sound agent got none of its 10 messages.

**Cause.** Messages went to disk only once the bridge's own limits were reached. A broker with a lower limit falls silent before that, and does not say so.

**Fix.** The bridge also counts as jammed when messages are unacknowledged and nothing has moved for 2 s.

**Test.** The script of this name.

**Cost.** A quiet broker looks the same, so a stuck agent's messages go to disk there too.
