import { backlogTable } from "../backlogs";
import { badge, card, el, fill, table } from "../dom";
import { drainButton, drainProgress } from "../drain";
import { count } from "../format";
import type { Group } from "../model";
import type { Page } from "../page";
import { regionsOf } from "../regions";

export const clusterPage: Page = ({ caller, feed, signal }) => {
  const [title, regions, servers, groups] = [el("div", "title"), el("div"), el("div"), el("div")];
  const backlogs = el("div");
  feed.watch((status) => {
    fill(backlogs, backlogTable(status.backlogs));
    const code = status.bundle ? `bundle ${status.bundle}` : "no bundle";
    fill(title, el("h1", "", "Cluster"), el("span", "muted", `${code} · types: ${status.agentTypes.join(", ")}`));
    const regionRows = regionsOf(status.hosts).map(({ name, hosts, down, agents, heard }) => [
      name,
      count(hosts.length),
      heard ? count(down) : "unknown",
      count(hosts.filter((host) => host.draining).length),
      heard ? count(agents) : "unknown",
      drainProgress(hosts, feed.trouble !== ""),
      el("div", "buttons", drainButton(caller, name, hosts)),
    ]);
    fill(
      regions,
      table(["Region", "#Hosts", "#Down", "#Draining", "#Agents", "Drain", ""], regionRows, "There is no host."),
    );
    const serverRows = status.servers.map(({ name, up, retiring, address, region, machine }) => [
      name,
      badge(up ? (retiring ? "retiring" : "up") : "down"),
      address,
      region,
      machine,
    ]);
    fill(servers, table(["Server", "State", "Address", "Region", "Machine"], serverRows, "There is no server."));
    const headings = ["Group", "Health", "Members", "#Agents", "Waiting for"];
    fill(groups, table(headings, status.groups.map(groupRow), "There is no group."));
  }, signal);
  return el(
    "div",
    "stack",
    title,
    card("Regions", regions),
    card("Backlogs", backlogs),
    card("Groups", groups),
    card("Servers", servers),
  );
};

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
