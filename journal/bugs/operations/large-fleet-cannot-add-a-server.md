# A large fleet could not add a server

**Found by** the script `whole-fleet-at-its-limits`.

**How it showed.** With 20,000 hosts, `hopmail token` for a new server was refused, since a token "holds at most 1048576 bytes". So the recipe that replaces a server failed.

**Cause.** A server's kit lists every host.

**Fix.** A kit of over a megabyte is compressed. Smaller ones stay as 0.7.0 reads them.

**Test.** The script, and `KitTest`.

**Cost.** Such a token needs the `join` of 0.8.0.
