// A real OpenID Connect provider on loopback. Its login page takes any password.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type Server } from "node:https";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";

const GROUPS: Record<string, string[]> = { ana: ["control-room", "canteen"], bob: ["control-room"] };

export class CompanyProvider {
  issuer = "";
  /** How long its next ID tokens last. */
  seconds = 3600;
  private server: Server | undefined;

  constructor(
    private readonly tls: { key: Buffer; cert: Buffer },
    private readonly consolePage: string,
  ) {}

  /** Each start has a new signing key. */
  async start(): Promise<void> {
    const server = createServer(this.tls).listen(this.issuer ? Number(new URL(this.issuer).port) : 0, "127.0.0.1");
    await once(server, "listening");
    this.server = server;
    this.issuer = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
    const provider = new Provider(this.issuer, {
      clients: [
        {
          client_id: "hopmail",
          token_endpoint_auth_method: "none",
          grant_types: ["authorization_code", "urn:ietf:params:oauth:grant-type:device_code"],
          redirect_uris: [this.consolePage],
        },
        ...["script", "stranger"].map((id) => ({
          client_id: id,
          client_secret: "secret",
          grant_types: ["client_credentials"],
          response_types: [],
        })),
      ],
      jwks: { keys: [{ ...key, kid: randomUUID() }] },
      cookies: { keys: [randomUUID()] },
      claims: { openid: ["sub"], profile: ["groups"], email: ["email"] },
      conformIdTokenClaims: false,
      findAccount: (_context, id) => ({ accountId: id, claims: () => ({ sub: id, groups: GROUPS[id] ?? [] }) }),
      ttl: { IdToken: () => this.seconds },
      features: {
        deviceFlow: { enabled: true },
        clientCredentials: { enabled: true },
        resourceIndicators: {
          enabled: true,
          getResourceServerInfo: (_context, audience) => ({ scope: "", audience, accessTokenFormat: "jwt" }),
        },
      },
    });
    server.on("request", provider.callback());
  }

  async stop(): Promise<void> {
    const closed = new Promise((resolve) => this.server?.close(resolve));
    this.server?.closeAllConnections();
    await closed;
  }
}
