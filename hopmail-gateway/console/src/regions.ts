import type { Host } from "./model";

export interface Region {
  name: string;
  hosts: Host[];
  agents: number;
  down: number;
  /** False while a depot of the region is silent, when `agents` is too low. */
  heard: boolean;
}

/** Hosts by region, in name order. */
export function regionsOf(hosts: Host[]): Region[] {
  const regions = new Map<string, Region>();
  for (const host of hosts) {
    const region = regions.get(host.region) ?? { name: host.region, hosts: [], agents: 0, down: 0, heard: true };
    region.hosts.push(host);
    region.agents += host.agents ?? 0;
    region.down += host.state === "down" ? 1 : 0;
    region.heard &&= host.state !== "unknown";
    regions.set(host.region, region);
  }
  return [...regions.values()].sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
}
