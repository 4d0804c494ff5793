# A unit in a Modbus URL was ignored

**Found by.** A model, as tester of clients and connectors.

**How it showed.** With `modbus://ADDRESS/3` or `?unit=3`, as other tools take, unit 1 was written.

**Cause.** The rest of the URL was never looked at.

**Fix.** A URL with anything after its port is refused, with the setting to use.

**Test.** `ConnectorsTest.namesWhatIsWrong`.

**Cost.** A host with such a URL does not start until it is corrected.
