# `hosts add admin` overwrote the admin's credentials

**Found by.** A model, as tester of open leads.

**How it showed.** On a trial, every later command failed.

**Cause.** Only `credentials issue` checked whether a name was taken.

**Fix.** `ClusterFolder` never issues over the credentials of another kind of identity, whoever asks, and the commands check before they change the roster.

**Test.** `ClusterFolderTest.aHostNeverTakesAClientsCredentials`.

**Cost.** None.
