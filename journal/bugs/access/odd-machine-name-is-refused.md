# Some entry points refused a machine's name that init takes

**Found by.** Trying each place that takes an address, a URL or a broker.

**How it showed.** A name with an underscore was refused as an MQTT broker, as a sign-on provider and as a seed of `hopmail login`. A station with such a name was never trusted over TLS.

**Cause.** `java.net.URI` finds no host in such a name, `HttpClient` refuses it, and the JDK matches no certificate to it.

**Fix.** `MachineNames` has the rule that webhooks had, and all of those use it. `hopmail verify` dials such a server by its address, which has no test.

**What is left.** Kafka's own client checks its brokers' certificates, by the JDK's rule. That was not tried.

**Test.** `faults/access/odd-machine-name-is-refused` and `Iec104Test.overTlsEachEndProvesWhoItIs`. Both failed before.

**Cost.** `hopmail login` no longer reaches the cluster through Java's proxy, as no other command does.
