# The command line showed raw bytes as a number

**Found by.** A model, as tester of clients and connectors.

**How it showed.** The bytes 00 37 were shown as 7.

**Cause.** Jackson took them for UTF-16. Only the gateway guarded against that.

**Fix.** Both use `JsonText`, which reads only UTF-8.

**Test.** `PayloadJsonTest.showsBytesThatAreNotJsonAsBase64`.

**Cost.** None.
