# `hopmail send` garbled one message and refused another

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** Latin-1 bytes in an argument were saved as U+FFFD. A kind such as `List<Open>` was refused, though HTTP takes it.

**Cause.** The JVM replaces what it cannot decode. The check of a kind was older than kinds with type arguments.

**Fix.** A message with that character is refused, with the cause. A kind may have brackets.

**Test.** `MessageArgumentsTest`.

**Cost.** That character must be written as an escape, or given in a file.
