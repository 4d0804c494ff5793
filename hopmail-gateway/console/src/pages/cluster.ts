import { backlogTable } from "../backlogs";
import { badge, type Child, card, el, fill, table } from "../dom";
import { drainButton, drainProgress } from "../drain";
import { count } from "../format";
import { href } from "../links";
import type { Group } from "../model";
import type { Page } from "../page";
import { regionsOf } from "../regions";
import { canaryLines } from "./canary";
import { layoutLines } from "./layout";

const ROWS = 50;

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
    const [shownServers, moreServers] = shorten(status.servers, (server) => !server.up || server.retiring, all);
    const serverRows = shownServers.map(({ name, up, retiring, address, region, machine, site }) => [
      name,
      badge(up ? (retiring ? "retiring" : "up") : "down"),
      address,
      region,
      site,
      machine,
    ]);
    fill(
      servers,
      table(["Server", "State", "Address", "Region", "Site", "Machine"], serverRows, "All are up."),
      moreServers,
    );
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
