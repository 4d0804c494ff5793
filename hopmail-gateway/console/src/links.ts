import { hasUrl } from "./api";
import { el } from "./dom";

export function href(page: string, query: Record<string, string> = {}): string {
  const filled = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  return filled.size ? `#/${page}?${filled}` : `#/${page}`;
}

export function agentLink(name: string): HTMLElement {
  return hasUrl(name)
    ? el("a", { href: href("agent", { name }) }, name)
    : el("span", { title: "No URL can name this agent. Use hopmail inspect." }, name);
}

export function hostLink(host: string): HTMLElement {
  return host ? el("a", { href: href("agents", { host }) }, host) : el("span", "muted", "no host");
}
