# Recalled mail was sent when a line came back

**Found by** a model that tested 0.5.0.

**How it showed.** Mail that was recalled while two depots were cut apart took effect after the repair.

**Cause.** The letters went as soon as there was a link, and the bar only every 2 s.

**Fix.** That of [the long outbox](recall-lets-unsaved-mail-pass.md).

**Test.** `RecallTest.recalledMailIsNotSentWhileItsBarIsOnTheWay`, and the script.

**Cost.** Nothing more.
