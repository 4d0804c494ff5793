import { actionButton, field } from "../actions";
import { call, describe, inDoubt, poll } from "../api";
import { badge, el, empty, fill, table } from "../dom";
import { drainProgress, hostDrainButton, tallyOf } from "../drain";
import { repeat } from "../feed";
import { bytes, count, counted } from "../format";
import { watchHosts } from "../host-watch";
import { agentLink, hostLink, href } from "../links";
import type { Caller, Host } from "../model";
import { type Agent, type AgentPage, PHASES, type Retried } from "../model";
import type { Page, Visit } from "../page";
import { type Filters, limits, narrowed } from "../rights";

const HEADINGS = ["Agent", "Type", "Host", "Phase", "#Incarnation", "#Turns", "#Mailbox", "#Outbox", "#State"];
const PAGE = 50;
const TYPING_MILLIS = 120;
/** Each listing costs every depot a pass over its agents. */
const REFRESH_MILLIS = 3000;

/** Search, a page at a time. The depots filter, so the browser never holds the fleet. */
export const agentsPage: Page = (visit) => {
  const given = (name: string) => visit.query.get(name) ?? "";
  const input = (name: string, label: string) =>
    el("input", { name, value: given(name), placeholder: label, ariaLabel: label, autocomplete: "off" });
  const phases = PHASES.map((phase) => el("option", { selected: phase === given("phase") }, phase));
  const form: HTMLFormElement = el(
    "form",
    { className: "filters", onsubmit: (event) => event.preventDefault() },
    input("prefix", "Name starts with"),
    input("type", "Type"),
    input("host", "Host"),
    limits(visit.caller, "read").some(({ region }) => region) && input("region", "Region"),
    el("select", { name: "phase", ariaLabel: "Phase" }, el("option", { value: "" }, "any phase"), ...phases),
    actionButton(visit.caller, "operate", "Retry failed", () => retrying(visit.caller, filters())),
  );
  const results = el("div", "card");
  const filters = () => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));

  let latest = 0;
  let after = given("after");
  const search = async () => {
    const ticket = ++latest;
    const typed = filters();
    const shown = await list(visit.caller, typed, after).then(
      ([page, used]) => [
        used.prefix !== typed.prefix && empty(`No name starts with ${typed.prefix}. These start with ${used.prefix}.`),
        table(HEADINGS, page.agents.map(row), "No agent matches."),
        page.next && el("a", { className: "more", href: href("agents", { ...used, after: page.next }) }, "Next page"),
      ],
      (error) => [el("p", "problem", describe(error))],
    );
    if (ticket === latest) {
      fill(results, ...shown);
    }
  };
  const host = el("div", "title");
  const named = (name = filters().host) => (name ? { name } : undefined);
  const showHost = watchHosts(visit, named, (page, stale) => fill(host, ...hostHeading(visit, page?.hosts[0], stale)));
  let typing: ReturnType<typeof setTimeout> | undefined;
  form.oninput = () => {
    history.replaceState(null, "", href("agents", filters()));
    showHost();
    clearTimeout(typing);
    after = "";
    latest++;
    fill(results, empty("Searching…"));
    typing = setTimeout(search, TYPING_MILLIS);
  };
  repeat(search, visit.signal, REFRESH_MILLIS);
  return el("div", "stack", host, form, results);
};

/** A listing that is wider than one of the caller's grants is refused, so each grant has its own. */
async function readPage(caller: Caller, filters: Filters, after: string): Promise<AgentPage> {
  const pages = await Promise.all(
    narrowed(caller, "read", filters).map((part) =>
      poll<AgentPage>(`/v1/agents?${new URLSearchParams({ ...part, after, limit: String(PAGE) })}`),
    ),
  );
  const byName = new Map(pages.flatMap((page) => page.agents).map((agent) => [agent.name, agent]));
  const agents = [...byName.values()].sort((a, b) => (a.name < b.name ? -1 : 1)).slice(0, PAGE);
  const more = byName.size > PAGE || pages.some((page) => page.next);
  return { agents, next: (more && agents.at(-1)?.name) || null };
}

/** Gives a page, and the filters that found it. Names are exact, but a phone's keyboard begins a search with a capital. */
async function list(caller: Caller, filters: Filters, after: string): Promise<[AgentPage, Filters]> {
  const read = (used: Filters) => readPage(caller, used, after);
  const exact = await read(filters);
  const lower = { ...filters, prefix: filters.prefix?.toLowerCase() ?? "" };
  const loose =
    exact.agents.length === 0 && !after && lower.prefix !== filters.prefix
      ? await read(lower).catch(() => undefined)
      : undefined;
  return loose?.agents.length ? [loose, lower] : [exact, filters];
}

function retrying(caller: Caller, { prefix = "", type = "", host = "", region = "", phase = "" }: Filters) {
  const error = el("input", { autocomplete: "off" });
  const among = [
    prefix && `whose name starts with ${prefix}`,
    type && `of the type ${type}`,
    host && `on ${host}`,
    region && `in ${region}`,
  ];
  return {
    question: `Retry every agent that a failure has paused${among.map((words) => words && `, ${words}`).join("")}?`,
    fields: [field("Only if the error contains", error)],
    perform: async (closed: AbortSignal) => {
      if (phase && phase !== "paused") {
        return el("p", "", `Nothing was retried: the list shows only ${phase} agents, and a failure pauses an agent.`);
      }
      const retried: Retried[] = [];
      const parts = narrowed(caller, "operate", { prefix, type, host, region, error: error.value });
      try {
        for (const part of parts.flatMap((operated) => narrowed(caller, "read", operated))) {
          await retryAll(part, retried, closed);
        }
      } catch (failure) {
        if (retried.length === 0) {
          throw failure;
        }
        const doubt = inDoubt(failure) ? " More may have been retried." : "";
        throw new Error(`It stopped after ${counted(retried.length, "agent")}. ${describe(failure)}${doubt}`);
      }
      const ended = (outcome: string) => count(retried.filter((each) => each.outcome === outcome).length);
      return el(
        "p",
        "",
        `${ended("passed")} passed, ${ended("failed")} failed again, ${ended("unknown")} did not answer.`,
        retried.some((each) => each.outcome === "resumed") &&
          ` ${ended("resumed")} resumed without the turn, whose timer was cancelled or set again.`,
        retried.some((each) => each.outcome === "stale") &&
          ` ${ended("stale")} were left alone, since another order came first.`,
        retried.some((each) => each.outcome === "denied") &&
          ` ${ended("denied")} were left alone, outside your grants.`,
      );
    },
  };
}

/** Adds to `retried`, and leaves out whoever is there already, since grants may overlap. */
async function retryAll(filters: Filters, retried: Retried[], closed: AbortSignal): Promise<void> {
  const done = new Set(retried.map(({ agent }) => agent));
  for (let after: string | null = ""; after !== null; ) {
    const query = new URLSearchParams({ ...filters, after });
    const page: { agents: { name: string }[]; next: string | null } = await call("GET", `/v1/retry?${query}`);
    if (closed.aborted) {
      // The listing may have come long after the click, with tags that follow the operator's later orders.
      throw new Error("No more were retried, since its dialog was closed.");
    }
    const agents = page.agents.filter(({ name }) => !done.has(name));
    retried.push(...(await call<{ agents: Retried[] }>("POST", "/v1/retry", { agents })).agents);
    after = page.next;
  }
}

function hostHeading({ caller }: Visit, host: Host | undefined, stale: boolean): HTMLElement[] {
  if (!host) {
    return [el("h1", "", "Agents")];
  }
  const agents = host.agents === null ? "agents unknown" : counted(host.agents, "agent");
  return [
    el("h1", "", `Agents on ${host.name}`),
    badge(host.draining && host.state === "up" ? "draining" : host.state),
    el("span", "muted", `${host.region} · depot ${host.depot} · ${agents}`),
    el("span", "", drainProgress(tallyOf(host), stale)),
    el("div", "buttons", hostDrainButton(caller, host)),
  ];
}

function row(agent: Agent) {
  const { host, incarnation } = agent.location;
  const figures = [incarnation, agent.turns, agent.mailbox, agent.outbox].map(count);
  return [agentLink(agent.name), agent.type, hostLink(host), badge(agent.phase), ...figures, bytes(agent.stateBytes)];
}
