# A join brought back a deleted station

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A station had been handed to another host. New credentials for the old host put it back, and that host took an event.

**Cause.** A join added each connector of the kit that the machine lacked.

**Fix.** A machine that has a host keeps its connectors, and gains only the stations of a new host.

**Test.** The script, and `KitTest.noSettingOrConnectorThatItHasDeletedComesBack`.

**Cost.** A join no longer brings a connector that was added to the admin's file.
