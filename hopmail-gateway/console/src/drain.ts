import { actionButton } from "./actions";
import { STATUS_PATH } from "./api";
import { counted } from "./format";
import type { Caller, Host } from "./model";
import { orderer } from "./orders";

/** Drains these hosts or, if all are draining, lets them take agents again. */
export function drainButton(caller: Caller, what: string, hosts: Host[]): HTMLElement {
  const draining = !hosts.every((host) => host.draining);
  const names = hosts.map((host) => host.name);
  return actionButton(
    caller,
    draining ? "Drain" : "Undo drain",
    (order = orderer(STATUS_PATH)) => ({
      question: draining
        ? `Move every agent off ${what} (${counted(hosts.length, "host")}) and admit no more? Any that asked to stay will be parked.`
        : `Let agents onto ${what} again?`,
      danger: draining,
      perform: async () => {
        await order(draining ? "/v1/drain" : "/v1/undrain", { hosts: names });
        // A host that is down stays out of service, so this claims no more than the order did.
        return draining ? `Draining ${what}` : `The drain of ${what} is undone. Hosts that are up take agents again.`;
      },
    }),
    names.join(),
  );
}

/** How far the drain has come among `hosts`, or an empty string. Nothing is called safe on old or missing news. */
export function drainProgress(hosts: Host[], stale: boolean): string {
  const draining = hosts.filter((host) => host.draining);
  const agents = draining.reduce((sum, host) => sum + (host.agents ?? 0), 0);
  if (draining.length === 0) {
    return "";
  }
  if (stale || draining.some((host) => !host.drainKnown)) {
    return stale ? "progress unknown" : "waiting for a depot";
  }
  if (agents > 0) {
    return `${counted(agents, "agent")} to go`;
  }
  const parked = draining.reduce((sum, host) => sum + (host.parked ?? 0), 0);
  const note = parked === 0 ? "" : `; ${counted(parked, "agent")} parked`;
  if (draining.length < hosts.length) {
    return `${draining.length} of ${counted(hosts.length, "host")} drained; the rest are in use${note}`;
  }
  return (hosts.length === 1 ? "the host is safe to switch off" : "its hosts are safe to switch off") + note;
}
