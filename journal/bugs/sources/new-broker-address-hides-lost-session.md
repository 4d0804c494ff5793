# A new broker address hid a lost MQTT session

**Found by.** A model, as tester.

**How it showed.** A broker was lost with 20 queued messages. The bridge was started at an empty one on another port, with its own client id and folder, and reported no gap.

**Cause.** The notes of its subscriptions and its era were kept under the broker's address, so it took this for its first run. A restore's gap was missed in the same way.

**Fix.** They are kept under the client id alone, as its waiting messages already were. No release has written the old keys.

**Test.** `MqttWireTest.aLostSessionAndARestoreAreGapsAtAnotherAddressToo` and `faults/sources/new-broker-address-hides-lost-session`.

**Cost.** A planned move to another broker is a gap too, since the bridge cannot know what the old session still had.
