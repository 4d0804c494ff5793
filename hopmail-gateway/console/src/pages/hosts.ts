import { badge, el, empty, fill, table } from "../dom";
import { drainButton, drainProgress } from "../drain";
import { count } from "../format";
import { hostLink } from "../links";
import type { Host } from "../model";
import type { Page } from "../page";

const SHOWN = 200;

/** The hosts as text, those that need attention first. */
export const hostsPage: Page = ({ caller, feed, signal }) => {
  const label = "Name, region or state";
  const input = el("input", { placeholder: label, ariaLabel: label, autocomplete: "off" });
  const list = el("div", "card");
  const ordinary = (host: Host) => Number(host.state === "up" && !host.draining && !host.movingFrom);
  const show = () => {
    const text = input.value.trim();
    const hosts = (feed.latest?.hosts ?? [])
      .filter((host) =>
        [host.name, host.region, host.state, host.draining ? "draining" : "", host.movingFrom ? "moving" : ""].some(
          (word) => word.includes(text),
        ),
      )
      .sort((a, b) => ordinary(a) - ordinary(b));
    const rows = hosts
      .slice(0, SHOWN)
      .map((host) => [
        hostLink(host.name),
        badge(host.state),
        host.region,
        host.movingFrom ? `moving from ${host.movingFrom} to ${host.depot}` : String(host.depot),
        host.agents === null ? "unknown" : count(host.agents) + (host.parked ? ` (${count(host.parked)} parked)` : ""),
        drainProgress([host], feed.trouble !== ""),
        el("div", "buttons", drainButton(caller, host.name, [host])),
      ]);
    fill(
      list,
      table(["Host", "State", "Region", "#Depot", "#Agents", "Drain", ""], rows, "No host matches."),
      feed.latest?.balancingOff === true &&
        empty("Balancing is off, so hosts change district only when you move them."),
      hosts.length > SHOWN && empty(`and ${count(hosts.length - SHOWN)} more`),
    );
  };
  input.oninput = show;
  feed.watch(show, signal);
  return el("div", "stack", el("div", "title", el("h1", "", "Hosts")), el("div", "filters", input), list);
};
