# A name's second address was never tried

**Found by.** A model, from other projects' bug reports.

**How it showed.** A name with a dead first address could not be reached by connectors, hosts, servers or clients. A connector at `rtu_7` was refused at the start.

**Cause.** Each took only the first address. `java.net.URI` finds no host in a name with an underscore, and the JDK matches no certificate to one.

**Fix.** A connector tries each address within one attempt, and shares its time among them. A link is dialled at the address that has not failed, or failed longest ago (`AddressChoice`). `Endpoint` reads the host, and `ClientTls` matches the names that the JDK will not.

**Test.** `anyNameThatTheMachineResolvesIsReachedOnce`, `AddressChoiceTest`, and the script.

**Cost.** None.
