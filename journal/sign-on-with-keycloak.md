# Sign-on against Keycloak

Each flow was tried once by hand on 0.8.0, with Keycloak 26.7.3 on loopback. Hopmail's client was public, and had to use PKCE. None showed a bug.

| Flow | Result |
|---|---|
| `hopmail auth oidc` | Taken |
| The console in Chromium, the device flow, and `login --token-file` | Signed on, with the group's grants |
| The device flow, when the person declines | Exit 2, with `access_denied` |
| An ID token, and a service account's access token for Hopmail's audience | Taken |
| An access token for no or another audience, a refresh token, and another client's ID token | 401 |
| A new signing key | Tokens of both keys were taken |
| Keycloak killed | A known key's token and the command line's session went on. An unknown key's token got 503 |
| A revocation, and `auth off` | 401 |

## Leads that are left

- A client whose session has ended times out, in Java and Python. Only the command line says to sign on again.
- A connector's own setting loses its outer spaces.
- A host whose clock is over a day behind does not renew its certificate. It raises the usual alert.
