# The manual's Mosquitto settings lost messages at a kill

**Found by** a model, testing 0.5.0.

**How it showed.** The broker acknowledged 35 messages, and the agent got 15.

**Cause.** Mosquitto saves every 30 minutes. Its old save has the session but not the queue, which no subscriber can tell from silence.

**Fix.** The manual names the settings that save at each change.

**Test.** The fault script, which takes its settings from the manual.

**Cost.** Mosquitto then writes all its queues at each change.
