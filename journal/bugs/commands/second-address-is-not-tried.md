# A name's second address was never tried

**Found by.** A model, from other projects' bug reports.

**How it showed.** A name with a dead first address could not be reached by connectors, hosts, servers or clients. A connector at `rtu_7` was refused at the start.

**Cause.** Each took only the first address. `java.net.URI` finds no host in a name with an underscore, and the JDK matches no certificate to one.

**Fix.** A connector tries each address within one attempt, and shares its time among them. So does a link's dial, starting with those that have not failed (`AddressChoice`). Only moving on at the next dial was not enough, since a command gives up once every server has refused. `Endpoint` reads the host, and `ClientTls` matches the names that the JDK will not.

**Test.** `anyNameThatTheMachineResolvesIsReachedOnce`, `AddressChoiceTest`, and the script.

**Cost.** None.
