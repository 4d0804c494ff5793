import { backlogTable } from "../backlogs";
import { badge, type Child, card, el, fill, table } from "../dom";
import { drainButton, drainProgress } from "../drain";
import { count } from "../format";
import { href } from "../links";
import type { Group, Server } from "../model";
import type { Page } from "../page";
import { regionsOf } from "../regions";
import { canaryLines } from "./canary";
import { layoutLines } from "./layout";

const ROWS = 50;
const SERVER_HEADINGS = [
  "Server",
  "State",
  "Address",
  "Region",
  "Site",
  "Machine",
  "#Leads",
  "#Rank",
  "#Delay",
  "#Load",
  "#Room",
];

export const clusterPage: Page = ({ caller, feed, query, signal }) => {
  const [title, regions, servers, groups] = [el("div", "title"), el("div"), el("div"), el("div")];
  const [backlogs, layout] = [el("div"), el("div")];
  const all = query.has("all");
  feed.watch((status) => {
    fill(backlogs, backlogTable(status.backlogs));
    const code = status.bundle ? `bundle ${status.bundle}` : "no bundle";
    fill(title, el("h1", "", "Cluster"), el("span", "muted", `${code} · types: ${status.agentTypes.join(", ")}`));
    fill(layout, ...canaryLines(caller, status), ...layoutLines(caller, status));
    const regionRows = regionsOf(status).map(({ name, tally }) => [
      name,
      count(tally.hosts),
      tally.unknown ? "unknown" : count(tally.down),
      count(tally.draining),
      tally.unknown ? "unknown" : count(tally.agents),
      drainProgress(tally, feed.trouble !== ""),
      el("div", "buttons", drainButton(caller, name, { region: name }, tally)),
    ]);
    fill(
      regions,
      table(["Region", "#Hosts", "#Down", "#Draining", "#Agents", "Drain", ""], regionRows, "There is no host."),
    );
    const notable = (server: Server) => !server.up || server.retiring || Boolean(server.standing?.slow);
    const [shownServers, moreServers] = shorten(status.servers, notable, all);
    fill(servers, table(SERVER_HEADINGS, shownServers.map(serverRow), "All are up."), moreServers);
    const headings = ["Group", "Health", "Members", "#Agents", "Waiting for"];
    const [shownGroups, moreGroups] = shorten(status.groups, (group) => group.health !== "healthy", all);
    fill(groups, table(headings, shownGroups.map(groupRow), "All are healthy."), moreGroups);
  }, signal);
  return el(
    "div",
    "stack",
    title,
    card("Regions", regions),
    card("Layout", layout),
    card("Backlogs", backlogs),
    card("Groups", groups),
    card("Servers", servers),
  );
};

/** A long list shows only what needs attention, and a link to the rest. */
function shorten<T>(items: T[], notable: (item: T) => boolean, all: boolean): [T[], Child] {
  return all || items.length <= ROWS
    ? [items, false]
    : [items.filter(notable), el("a", { href: href("cluster", { all: "1" }) }, `Show all ${count(items.length)}`)];
}

function serverRow({ name, up, retiring, address, region, machine, site, leads, standing }: Server) {
  const state = badge(up ? (retiring ? "retiring" : "up") : "down");
  const slow = standing?.slow ? el("span", { title: standing.slow }, badge("degraded", "slow")) : false;
  const figures = standing
    ? [count(standing.rank), `${(standing.delayMicros / 1000).toFixed(1)} ms`, `${standing.load}%`, `${standing.room}%`]
    : ["", "", "", ""];
  return [name, el("div", "cells", state, slow), address, region, site, machine, count(leads), ...figures];
}

function groupRow({ id, kind, health, leader, members, agents, waitingFor }: Group) {
  const badges = members.map(({ server, state }) => {
    const role = state === "ok" && server === leader ? "leader" : state;
    return badge(role, role === "ok" ? server : `${server} · ${role}`);
  });
  return [
    `${kind} ${id}`,
    badge(health),
    el("div", "cells", ...badges),
    kind !== "roster" && (agents === null ? "unknown" : count(agents)),
    waitingFor,
  ];
}
