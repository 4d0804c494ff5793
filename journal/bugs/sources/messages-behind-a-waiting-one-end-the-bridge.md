# Messages behind a waiting one ended the MQTT bridge

**Found by** a model tester of 0.7.0, with the fault script of this name, which is its test.

**How it showed.** One message waited for a missing agent, and messages of 50 kB for others followed. The bridge ran out of heap after about 9,300, and again at its next start.

**Cause.** Acknowledgments go in order, and the MQTT client keeps each message until its own has gone. The bridge gave a message's memory back as soon as it was settled, so only a count of 60,000 bounded them.

**Fix.** Settled messages count until they are acknowledged. At 96 MiB the bridge stops reading, which moves the waiting message to disk and lets the rest go.

**Cost.** A stuck agent's messages go to disk sooner behind large ones.
