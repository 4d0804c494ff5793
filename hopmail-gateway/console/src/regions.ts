import { count, counted } from "./format";
import { href } from "./links";
import type { Host, Status, Tally } from "./model";

/** What one dot of the map stands for: a host, or in a large fleet a district. */
export interface Spot extends Pick<Host, "name" | "state" | "draining" | "agents"> {
  /** Of a district's hosts. */
  downShare?: number;
  summary: string;
  link: string;
}

export interface Region {
  name: string;
  tally: Tally;
  spots: Spot[];
}

/** In name order. */
export function regionsOf({ regions, hosts }: Status): Region[] {
  return regions
    .map(({ name, tally, districts }) => ({
      name,
      tally,
      spots: hosts.length ? hosts.filter((host) => host.region === name).map(hostSpot) : districts.map(districtSpot),
    }))
    .sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
}

export function total({ regions }: Status, figure: keyof Tally): number {
  return regions.reduce((sum, region) => sum + region.tally[figure], 0);
}

function agentsIn(agents: number | null): string {
  return agents === null ? "agents unknown" : counted(agents, "agent");
}

function hostSpot({ name, state, draining, agents, depot }: Host): Spot {
  const summary = `${state}${draining ? ", draining" : ""} · ${agentsIn(agents)} · depot ${depot}`;
  return { name, state, draining, agents, summary, link: href("agents", { host: name }) };
}

function districtSpot({ depot, tally }: { depot: number; tally: Tally }): Spot {
  const name = `depot ${depot}`;
  const agents = tally.unknown ? null : tally.agents;
  return {
    name,
    state: tally.unknown ? "unknown" : tally.up ? "up" : "down",
    downShare: tally.down / tally.hosts,
    draining: tally.draining > 0,
    agents,
    summary: `${count(tally.up)} of ${counted(tally.hosts, "host")} up · ${count(tally.draining)} draining · ${agentsIn(agents)}`,
    link: href("hosts", { text: name }),
  };
}
