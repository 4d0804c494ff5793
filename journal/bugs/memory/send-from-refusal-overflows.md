# Sending again from a refusal's callback overflowed the stack

**Found by** a model, as a lead from reading the client. Another model reproduced it.

**How it showed.** A program whose client was full sent each refused message again from its receipt's callback. Of 600 messages 12 were never saved, after 74,654 refusals, and the program saw no error.
Every receipt was true, and just the other 588 were applied.

**Cause.** The refusal for [a third of the heap](small-waiting-mail-ends-client.md) came as a future that was complete already. So its callback ran inside the call that attached it, and the future swallowed the `StackOverflowError`. `ask`, `post` and `create` refuse in the same way.

**Fix.** A call from such a callback is refused on the client's thread (`Callbacks`), and its message is not kept meanwhile. Other callers still hear at once. Handing over every refusal would be simpler, but a loop
that sends until it is refused would then never end on the client's own thread.

**Test.** `SenderTest.aCallbackThatSendsAgainAtEachRefusalDoesNotOverflowItsStack`, which overflowed first.

**Cost.** Each such refusal walks the stack. A caller that never waits keeps the client's thread busy until there is room. A message that is sent again is a new call, so it follows those accepted meanwhile.
