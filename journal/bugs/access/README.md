# Bugs: access

Certificates, rights and revocation. [The index](../README.md) lists the other folders.

- [A change of one's own rights was refused, but made](change-of-own-rights-is-refused-but-made.md)
- [A client could pass for the roster in the audit trail](client-named-roster.md)
- [A company's certificate chain was mishandled](company-chain-is-refused.md)
- [A company's intermediate could expire with no alert](intermediate-expires-unwatched.md)
- [A depot that was cut off obeyed a revoked admin](cut-off-depot-obeys-revoked-admin.md)
- [A failed renewal kept a host from starting](failed-renewal-keeps-host-from-starting.md)
- [A failover, a rejoin or a trusted disk could miss the audit trail](interrupted-order-is-not-audited.md)
- [A grant that had been taken back still created agents](removed-grant-still-creates.md)
- [A hold that was refused was placed](refused-hold-is-placed.md)
- [A host and a client shared a name](host-takes-a-clients-name.md)
- [A host could drain itself 20 times in a row](drain-limit-allows-twenty.md)
- [A join as root locked the service out](join-as-root-locks-out-the-service.md)
- [A join token's certificate could send mail](used-join-token-sends-mail.md)
- [A lane opened though its opening had been denied](denied-lane-opens.md)
- [A login without a grant failed](login-without-a-grant-fails.md)
- [A message forged a line in a host's log](message-forges-host-log-line.md)
- [A new token did not reach a running host](join-does-not-reach-running-start.md)
- [A provider's outage made good tokens bad](down-provider-makes-good-tokens-bad.md)
- [A read followed its agent out of the region](read-follows-agent-out-of-region.md)
- [A reader got a record that was made after its certificate's end](expired-reader-gets-later-record.md)
- [A reader's long cursor ended servers](readers-long-cursor-ends-server.md)
- [A record that was handled was called not saved](saved-record-is-called-not-saved.md)
- [A refused retry of many agents retried some](refused-retry-retries-agents.md)
- [A region's desk released a hold that reached beyond its region](desk-releases-a-wider-hold.md)
- [A region's hold stopped shared devices everywhere](regions-hold-stops-shared-devices.md)
- [A region's mail was saved just after its agent had left the region](mail-is-saved-behind-a-hop.md)
- [A region's sender was denied an agent's last reply](last-reply-is-denied-to-a-region.md)
- [A renewed host was declared down when its old certificate ended](renewed-host-declared-down.md)
- [A renewed intermediate made the cluster a stranger to its own backups](renewed-intermediate-is-another-cluster.md)
- [A revocation that barred nobody succeeded](revocation-of-nobody-succeeds.md)
- [A revoked admin finished its uploads](revoked-admin-finishes-upload.md)
- [A revoked admin gave orders through a server that had been paused](revoked-admin-through-paused-server.md)
- [A revoked host's token still fetched connectors' secrets](revoked-hosts-token-gives-connector-secrets.md)
- [A revoked identity could still act after its revocation had succeeded](order-acts-after-revocation.md)
- [A running Python client never used its renewed certificate](python-client-misses-renewal.md)
- [A sender who had lost the right still counted for an approval](sender-without-the-right-still-counts.md)
- [A server that was cut off denied a new grant](cut-off-server-denies-a-new-grant.md)
- [A server that was cut off refused a good token](cut-off-server-refuses-a-new-token.md)
- [A server took another cluster's data folder](data-folder-of-another-cluster.md)
- [A server's restart was not audited](restart-of-a-server-is-not-audited.md)
- [A small jar with a huge class ended a server](small-jar-with-huge-class-ends-server.md)
- [A stolen host key could hold its region at any time after a restore](stolen-host-holds-its-region.md)
- [A token carried an old cluster file](token-with-seeds-gives-old-file.md)
- [A token of 0.5.0's CLI outlasted a revocation](old-token-outlasts-revocation.md)
- [A waiting read outlasted its grant](waiting-read-outlasts-its-grant.md)
- [A webhook that demanded a client certificate gave `UNKNOWN`](refused-certificate-ends-unknown.md)
- [Alerts showed mail outside the grant](alerts-show-mail-outside-the-grant.md)
- [An expired certificate opened links by resuming a session](expired-certificate-resumes.md)
- [An unusable provider signed everyone out](unusable-provider-signs-everyone-out.md)
- [Another client's ID token was taken](token-of-another-client-is-taken.md)
- [Ended sessions came back](ended-sessions-come-back.md)
- [HTTPS failed behind a load balancer](balancer-name-is-in-no-certificate.md)
- [Keys that moved refused everyone](moved-keys-refuse-everyone.md)
- [Links, lanes and a removed server outlived their credentials](expired-and-revoked-linger.md)
- [Long JSON keys ended servers](senders-long-json-keys-end-servers.md)
- [Mail was open to all users in a data folder that existed](existing-data-folder-is-world-readable.md)
- [New groups ended a running client](new-groups-end-a-running-client.md)
- [One 502 ended a login](one-bad-gateway-ends-login.md)
- [One host could fill its servers' memory with small frames, or by reading nothing](host-floods-its-servers.md)
- [One odd revocation shut out every server](odd-revocation-shuts-out-every-server.md)
- [One person was both names of an approval](one-person-is-both-names.md)
- [One region's holder could use up the cluster's holds](regions-holder-uses-up-the-holds.md)
- [Refusals of long names ended a server](refused-long-names-end-a-server.md)
- [Renewed files that were unreadable for a moment were never used](renewal-missed-after-chown.md)
- [Revoking a host hid the agents that stayed on it](revoked-host-hides-parked-agents.md)
- [Revoking a name with a slash barred nobody](revoking-a-name-with-a-slash-bars-nobody.md)
- [Revoking one client erased another's lane](revoking-one-client-resets-anothers-lane.md)
- [Servers kept showing an intermediate that had been renewed](renewed-intermediate-is-missed.md)
- [Servers made for a restore lost the load balancer's name](new-servers-lose-the-balancers-name.md)
- [Some entry points refused a machine's name that init takes](odd-machine-name-is-refused.md)
- [The MQTT bridge never warned of an expiry](expiry-warning-never-comes.md)
- [The Python client accepted a revoked server](python-accepts-revoked-server.md)
- [The audit called an admission a revocation](audit-calls-admission-a-revocation.md)
- [The console took another browser's message for its own](console-takes-anothers-message-for-its-own.md)
- [The console went by one old grant](console-goes-by-one-old-grant.md)
- [The device flow lacked PKCE](device-flow-lacks-pkce.md)
- [The list of holds over HTTP could take hundreds of MiB](list-of-holds-names-every-host.md)
- [The map grew with each change of rights (K55)](map-grows-with-each-change-of-rights.md)
- [`hosts add admin` overwrote the admin's credentials](host-named-admin-takes-its-keys.md)
- [`join` put `stores_ids` back, and a breaker acted twice](join-brings-back-removed-settings.md)
- [`revoke` removed a host in place of the client of that name](revoke-misses-client-named-as-host.md)
- [A token that was bound to a key worked without that key](bound-token-passes-for-a-bearer.md)
- [A region's reader could read another region's broadcast](regions-reader-sees-a-broadcast.md)
- [A stolen issuer makes any identity (K34, open)](stolen-issuer-makes-an-admin.md)
- [Login waited a minute for a frozen server](login-waits-out-a-frozen-server.md)
- [Removing a host voided the requests of a sender who still had its grant](removed-host-voids-a-request.md)
