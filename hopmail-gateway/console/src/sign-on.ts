import { call, keepToken } from "./api";
import { el } from "./dom";

// It belongs to one tab, so that no other page's link can finish this attempt.
const ATTEMPT = "hopmail-sign-on";

interface Offer {
  settings: { clientId: string; scopes: string };
  loginPage: string;
}

interface Attempt {
  state: string;
  verifier: string;
  nonce: string;
  page: string;
}

function urlSafe(bytes: Uint8Array): string {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

const secret = () => urlSafe(crypto.getRandomValues(new Uint8Array(32)));

/** A button that leads to the company's provider. It fails if the cluster has none, or cannot reach it. */
export async function signOnButton(): Promise<HTMLElement> {
  const { settings, loginPage } = await call<Offer>("GET", "/v1/sign-on");
  const onclick = async () => {
    const attempt: Attempt = { state: secret(), verifier: secret(), nonce: secret(), page: location.hash };
    sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
    const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
    const url = new URL(loginPage);
    const query = {
      response_type: "code",
      client_id: settings.clientId,
      scope: settings.scopes,
      redirect_uri: `${location.origin}/`,
      state: attempt.state,
      nonce: attempt.nonce,
      code_challenge: urlSafe(new Uint8Array(digest)),
      code_challenge_method: "S256",
    };
    for (const [name, value] of Object.entries(query)) {
      url.searchParams.set(name, value);
    }
    location.assign(url);
  };
  return el("button", { type: "button", className: "primary", onclick }, "Sign on");
}

/** Trades the provider's code for a token, if the provider has just sent the browser back. */
export async function finishSignOn(): Promise<void> {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) {
    return;
  }
  const attempt: Attempt | null = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "null");
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", `/${attempt?.page ?? ""}`);
  if (attempt?.state !== answer.get("state")) {
    throw new Error("This tab did not begin that sign-on.");
  }
  if (answer.has("error")) {
    throw new Error(`The provider refuses: ${answer.get("error_description") ?? answer.get("error")}`);
  }
  const body = { code: answer.get("code"), verifier: attempt.verifier, nonce: attempt.nonce };
  keepToken((await call<{ token: string }>("POST", "/v1/sign-on/token", body)).token);
}

export function signOutButton(): HTMLElement {
  const onclick = () => {
    keepToken("");
    location.reload();
  };
  return el("button", { type: "button", onclick }, "Sign out");
}
