# A restarted MQTT bridge listed delivered messages as dead letters

**Found by** a model, as tester.

**How it showed.** One message waited, so 25,000 later ones with no time were delivered but not acknowledged. After a plain restart, 14,705 became `too-old`.

**Cause.** Such a replay is proved only by running on to its agents' latest records, and the broker can repeat four times as many as the bridge holds. The bridge's own memory of what it had delivered ended with the process.

**Fix.** That memory is kept in a file in `FILE.state`, with the era in each digest. It is not synced, since its loss only brings the true dead letters back.

**Test.** `BridgeTest.orAnEarlierRunInTheSameEra`, and `restarted-mqtt-bridge-lists-delivered-messages`.

**Cost.** 32 bytes are written for each message with no time, and the file takes up to 4 MiB.
