import { ApiError, describe, hasToken, poll, redeemLink } from "./api";
import { badge, el, fill } from "./dom";
import { type Cause, Feed, repeat } from "./feed";
import { href } from "./links";
import type { Caller, Status } from "./model";
import type { Page } from "./page";
import { agentPage } from "./pages/agent";
import { agentsPage } from "./pages/agents";
import { approvalsPage } from "./pages/approvals";
import { clusterPage } from "./pages/cluster";
import { feedsPage } from "./pages/feeds";
import { auditPage, eventsPage } from "./pages/history";
import { holdsPage, stopButton } from "./pages/holds";
import { hostsPage } from "./pages/hosts";
import { locksPage } from "./pages/locks";
import { overviewPage } from "./pages/overview";
import { rightsPage } from "./pages/rights";
import { finishSignOn, signOnButton, signOutButton } from "./sign-on";

const PAGES = new Map<string, Page>([
  ["overview", overviewPage],
  ["agents", agentsPage],
  ["agent", agentPage],
  ["cluster", clusterPage],
  ["hosts", hostsPage],
  ["holds", holdsPage],
  ["approvals", approvalsPage],
  ["locks", locksPage],
  ["history", feedsPage],
  ["events", eventsPage],
  ["audit", auditPage],
  ["rights", rightsPage],
]);
const TABS = [
  "overview",
  "agents",
  "hosts",
  "cluster",
  "holds",
  "approvals",
  "locks",
  "history",
  "events",
  "audit",
  "rights",
];
const RIGHTS_MILLIS = 2000;
const CAUSES: Record<Cause, { badge: string; banner: string }> = {
  "sign-in": { badge: "Signed out", banner: "You are signed out" },
  rights: { badge: "No rights", banner: "You have no grant any more" },
  connection: { badge: "Not connected", banner: "This page has lost its connection" },
  cluster: { badge: "Out of reach", banner: "The cluster is out of reach" },
  silence: { badge: "No news", banner: "This page is waiting for news" },
};

function brand(): HTMLElement {
  return el("a", { className: "brand", href: href("overview") }, el("img", { src: "icon.svg", alt: "" }), "Hopmail");
}

function searchBox(): HTMLElement {
  const input = el("input", { type: "search", placeholder: "Find an agent by name", ariaLabel: "Find an agent" });
  const onsubmit = (event: Event) => {
    event.preventDefault();
    location.hash = href("agents", { prefix: input.value.trim() });
    input.value = "";
  };
  return el("form", { className: "search", onsubmit }, input);
}

function health(status: Status, { trouble, cause }: Feed): HTMLElement {
  if (trouble) {
    return badge(cause === "cluster" ? "stalled" : "degraded", CAUSES[cause].badge);
  }
  if (status.servers.every((server) => !server.up)) {
    return badge("stalled", "Out of reach");
  }
  if (status.groups.some((group) => group.health === "stalled")) {
    return badge("stalled", "A group is stalled");
  }
  const needed = status.alertCount > status.alerts.length || status.alerts.some(({ kind }) => kind !== "rejected");
  return needed ? badge("degraded", "Needs attention") : badge("healthy", "Healthy");
}

/** Only a server's console has sign-on. That of "hopmail console" is plain HTTP on loopback. */
const atServer = location.protocol === "https:";
const bearsToken = () => atServer && hasToken();

async function offerSignOn(place: HTMLElement): Promise<void> {
  const said = place.textContent;
  const offer = atServer
    ? await signOnButton().catch((error) => (error instanceof ApiError && error.status === 503 ? error.message : ""))
    : "";
  if (offer && place.textContent === said) {
    place.append(" ", offer);
  }
}

function start(caller: Caller): void {
  const tabs = el("nav");
  const cluster = el("div", "cluster");
  const banner = el("div", { className: "banner", role: "alert" });
  const main = el("main");
  const who = el(
    "div",
    "caller",
    caller.name,
    caller.role !== "granted" && badge("role", caller.role),
    bearsToken() && signOutButton(),
  );
  let stop = stopButton(caller);
  fill(document.body, el("header", "", brand(), cluster, tabs, searchBox(), stop, who), banner, main);

  const feed: Feed = new Feed((trouble) => {
    const words = trouble && `${CAUSES[feed.cause].banner}, so what you see is out of date. ${trouble}`;
    // A button that each poll replaced would lose clicks.
    if (banner.firstChild?.textContent !== words || !banner.querySelector("button")) {
      banner.textContent = words;
      if (trouble && feed.cause === "sign-in") {
        void offerSignOn(banner);
      }
    }
    document.body.classList.toggle("stale", trouble !== "");
  });
  feed.watch((status) => {
    document.title = `${status.cluster} · Hopmail`;
    fill(cluster, status.cluster, health(status, feed));
  });

  let leave = new AbortController();
  const route = () => {
    if (location.hash.startsWith("#code=")) {
      location.reload();
      return;
    }
    for (const dialog of document.querySelectorAll("dialog")) {
      dialog.close();
    }
    leave.abort();
    leave = new AbortController();
    const url = new URL(location.hash.slice(1), location.origin);
    const name = url.pathname.slice(1) || "overview";
    fill(
      tabs,
      ...TABS.map((tab) => el("a", { href: href(tab), ariaCurrent: tab.startsWith(name) ? "page" : null }, tab)),
    );
    const page = PAGES.get(name) ?? overviewPage;
    main.replaceChildren(page({ caller, feed, query: url.searchParams, signal: leave.signal }));
  };
  addEventListener("hashchange", route);
  route();

  let outdated = false;
  repeat(
    async () => {
      if (await refreshRights(caller)) {
        const old = stop;
        stop = stopButton(caller);
        old.replaceWith(stop);
        outdated = true;
      }
      if (outdated && !document.querySelector("dialog")) {
        outdated = false;
        route();
      }
    },
    new AbortController().signal,
    RIGHTS_MILLIS,
  );
}

/** Says whether they have changed. */
async function refreshRights(caller: Caller): Promise<boolean> {
  const { rights, grants } = await poll<Caller>("/v1/whoami").catch((error) =>
    error instanceof ApiError && error.status === 403 ? { rights: [], grants: [] } : caller,
  );
  const changed = JSON.stringify([rights, grants]) !== JSON.stringify([caller.rights, caller.grants]);
  Object.assign(caller, { rights, grants });
  return changed;
}

/** A browser that is still signed in needs no link, so a spent one stops only the others. */
function signIn(): Promise<Caller> {
  const whoami = () => poll<Caller>("/v1/whoami");
  return finishSignOn()
    .then(redeemLink)
    .then(whoami, (refusal) => whoami().catch(() => Promise.reject(refusal)));
}

try {
  start(await signIn());
} catch (error) {
  const locked = el(
    "div",
    "locked",
    brand(),
    el("p", { role: "alert" }, describe(error)),
    bearsToken() && signOutButton(),
  );
  fill(document.body, locked);
  void offerSignOn(locked);
  addEventListener("hashchange", () => location.reload());
}
