// Signs on in the console, the command line and the API. faults/access/people-sign-on runs it against a real cluster.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type RequestOptions, request } from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { launch } from "./browser";
import { CompanyProvider } from "./provider";

const [launcher = "", work = "", seed = "", gateway = ""] = process.argv.slice(2);
const admin = `${work}/cluster/credentials/admin`;
const pem = (folder: string) => ({ key: readFileSync(`${folder}/key.pem`), cert: readFileSync(`${folder}/cert.pem`) });
const ca = [readFileSync(`${admin}/ca.pem`), pem(`${work}/provider`).cert];
const provider = new CompanyProvider(pem(`${work}/provider`), `${gateway}/`);
const browser = await launch();

const hopmail = async (...words: string[]) => (await promisify(execFile)(launcher, words)).stdout;
const asAna = (...words: string[]) => hopmail(...words, "--dir", `${work}/ana`);

async function https(url: string, options: RequestOptions, body = ""): Promise<{ status: number; body: string }> {
  const [answer] = await once(request(url, { ca, agent: false, ...options }).end(body), "response");
  return { status: answer.statusCode, body: await text(answer) };
}

const bearing = (token: string, path: string) =>
  https(gateway + path, { headers: { Authorization: `Bearer ${token}` } });

async function accessToken(client: string, resource: string): Promise<string> {
  const form = new URLSearchParams({ grant_type: "client_credentials", resource }).toString();
  const headers = { "Content-Type": "application/x-www-form-urlencoded" };
  const { body } = await https(`${provider.issuer}/token`, { method: "POST", auth: `${client}:secret`, headers }, form);
  return JSON.parse(body).access_token;
}

async function newTab(): Promise<Page> {
  const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
  page.setDefaultTimeout(120_000);
  // The provider's pages ask for a font from outside.
  await page.route(
    (url) => url.hostname !== "127.0.0.1",
    (route) => route.abort(),
  );
  return page;
}

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).last().click();
const see = (page: Page, words: string | RegExp) => page.getByText(words).first().waitFor();

async function logIn(page: Page, person: string): Promise<void> {
  await page.locator("[name=login]").fill(person);
  await page.locator("[name=password]").fill("any");
  await press(page, "Sign-in");
  await press(page, "Continue");
}

async function openConsole(person: string, hash = ""): Promise<Page> {
  const page = await newTab();
  await page.goto(`${gateway}/${hash}`);
  await press(page, "Sign on");
  await logIn(page, person);
  return page;
}

async function commandLine(): Promise<void> {
  const login = spawn(launcher, ["login", "--dir", `${work}/ana`, "--seeds", seed, "--ca", `${admin}/ca.pem`]);
  const ended = once(login, "exit");
  let said = "";
  login.stderr.on("data", (more) => {
    said += more;
  });
  while (!said.includes("confirm the code")) {
    assert.equal(login.exitCode, null, said);
    await sleep(100);
  }
  const page = await newTab();
  await page.goto(said.match(/https:\S+/)?.[0] ?? "");
  await press(page, "Continue");
  await logIn(page, "ana");
  assert.match(await text(login.stdout), /Signed on as user:ana/, said);
  assert.deepEqual(await ended, [0, null]);
  await asAna("pause", "crew");
  await assert.rejects(asAna("grant", "user:ana", "deploy"), /user:ana lacks the right to administer/);
  const { body } = await https(`${gateway}/v1/whoami`, pem(`${work}/ana/credentials/signed-on`));
  assert.deepEqual(JSON.parse(body).groups, ["canteen", "control-room"]);
}

async function inTheConsole(): Promise<string> {
  const page = await openConsole("bob", "#/holds");
  await see(page, "Nothing is held.");
  assert.equal(page.url(), `${gateway}/#/holds`);
  await press(page, "Emergency stop");
  await press(page, "Emergency stop");
  await see(page, /The hold on region \S+ is/);
  await press(page, "Close");
  await page.locator("nav").getByText("rights").click();
  await see(page, "group:control-room");
  assert.ok(await page.getByRole("button", { name: "Grant" }).isDisabled());
  await page.locator("nav").getByText("agents").click();
  await see(page, "crew");
  const token = await page.evaluate(() => localStorage.getItem("hopmail-token") ?? "");
  await press(page, "Sign out");
  await page.getByRole("button", { name: "Sign on" }).waitFor();

  await page.goto(`${gateway}/?code=stolen&state=forged`);
  await see(page, "This tab did not begin that sign-on.");
  await see(await openConsole("eve"), /user:eve lacks the right/);
  return token;
}

async function approving(): Promise<void> {
  await hopmail("devices", "require-approval", "tie");
  await hopmail("grant", "group:control-room", "send,approve");
  await asAna("send", "crew", "Close", '{"why": "storm"}');
  let listed = "";
  while (!listed.includes("hopmail approve")) {
    listed = await asAna("approvals");
  }
  const { requests } = JSON.parse(await asAna("approvals", "--json"));
  await assert.rejects(asAna("approve", "crew", requests[0].effect), /another person must approve/);
  const page = await openConsole("bob", "#/approvals");
  await see(page, "from @user:ana");
  await page.screenshot({ path: "target/approvals.png" });
  assert.doesNotMatch(await asAna("inspect", "crew"), /CONFIRMED/);
  await press(page, "Approve");
  await press(page, "Approve");
  await see(page, "No command waits for approval.");
  await page.goto(`${gateway}/#/agent?name=crew`);
  await see(page, /CONFIRMED/);
}

async function grantsInTheConsole(): Promise<void> {
  await hopmail("grant", "user:root", "administer");
  const page = await openConsole("root", "#/rights");
  await press(page, "Grant");
  await page.getByLabel("Holder").fill("user:script");
  await page.getByLabel("Rights").fill("read");
  await see(page, "user:root");
  await press(page, "Grant");
  await page.getByRole("row", { name: "user:script" }).waitFor();
}

async function overHttp(): Promise<void> {
  const token = await accessToken("script", "urn:grid");
  assert.equal((await bearing(token, "/v1/agents/crew")).status, 200);
  assert.equal((await bearing(await accessToken("script", "urn:payroll"), "/v1/whoami")).status, 401);
  const stranger = await accessToken("stranger", "urn:grid");
  assert.equal((await bearing(stranger, "/metrics")).status, 403);
  const forged = `${token.slice(0, token.lastIndexOf("."))}${stranger.slice(stranger.lastIndexOf("."))}`;
  assert.equal((await bearing(forged, "/v1/whoami")).status, 401);
  const renewal = { method: "POST", ...pem(`${work}/ana/credentials/signed-on`) };
  assert.equal((await https(`${gateway}/v1/sign-on/certificate`, renewal, "{}")).status, 401);
}

async function untilStatus(token: string, status: number): Promise<void> {
  for (const began = Date.now(); (await bearing(token, "/v1/whoami")).status !== status; await sleep(500)) {
    assert.ok(Date.now() - began < 120_000, `the token never gave ${status}`);
  }
}

async function withoutTheProvider(token: string): Promise<void> {
  await provider.stop();
  assert.equal((await bearing(token, "/v1/whoami")).status, 200);
  await asAna("resume", "crew");
  const trail = JSON.parse((await https(`${gateway}/v1/audit`, pem(admin))).body).entries;
  const acts = trail.map(({ operator, action }: Record<string, string>) => `${operator} ${action}`);
  for (const act of ["user:ana pause", "user:ana resume", "user:bob approve", "user:bob hold", "user:root grant"]) {
    assert.ok(acts.includes(act), `${act} is not among ${acts}`);
  }
  await provider.start();
  await untilStatus(await accessToken("script", "urn:grid"), 200);
}

async function ending(): Promise<void> {
  provider.seconds = 15;
  const page = await openConsole("bob");
  await see(page, /expired/i);
  provider.seconds = 3600;
  await press(page, "Sign on");
  await see(page, "user:bob");
  await page.getByRole("button", { name: "Sign on" }).waitFor({ state: "detached" });

  await hopmail("credentials", "revoke", "user:bob", "--client");
  await see(page, /revoked/);
  await hopmail("auth", "off");
  await assert.rejects(asAna("inspect", "crew"), /hopmail login/);
  await untilStatus(await accessToken("script", "urn:grid"), 401);
}

try {
  await provider.start();
  const settings = ["auth", "oidc", "--issuer", provider.issuer, "--client-id", "hopmail", "--audience", "urn:grid"];
  await assert.rejects(hopmail(...settings), /does not answer/);
  await hopmail(...settings, "--provider-ca", `${work}/provider/cert.pem`);
  const { hosts } = JSON.parse((await https(`${gateway}/v1/hosts`, pem(admin))).body);
  await hopmail("grant", "group:control-room", "read,operate,hold", "--region", hosts[0].region);
  await commandLine();
  await asAna("resume", "crew");
  await approving();
  await asAna("pause", "crew");
  const token = await inTheConsole();
  await grantsInTheConsole();
  await overHttp();
  await withoutTheProvider(token);
  await ending();
  console.log("ok");
} finally {
  await browser.close();
  await provider.stop();
}
