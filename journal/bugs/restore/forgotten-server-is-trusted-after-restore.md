# Clients trusted a server that a restore had forgotten

**Found by** a model tester of 0.7.0.

**How it showed.** A client of the restored cluster dialled a server that was added after the backup, and took its answers.

**Cause.** Servers refused it by its generation. Hosts and clients had only the list of revoked names.

**Fix.** Their list now ends with `generation<ERA except` and the map's servers. It is worked out from each map, so a server that is added later needs no new generation.

**Test.** The script, `FenceTest`, and a test of the Python client.

**Cost.** Each district of a restored cluster carries the servers' names, and is sent again when they change. A client that missed the replacement of every server by ones of an old generation must delete its `revoked-servers`.
