# Stations' point lists outgrew the join token

**Found by** a model tester of 0.7.0.

**How it showed.** With 150 stations in the machines file, no token could be made for a host or a server.

**Cause.** Each kit had every connector.

**Fix.** A kit has only the IEC 104 stations of its own hosts.

**Test.** The script.

**Cost.** To give a station to another host, copy its settings there.
