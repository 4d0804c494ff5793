import { actionButton } from "./actions";
import { STATUS_PATH } from "./api";
import { count, counted } from "./format";
import type { Caller, DrainTally, Host } from "./model";
import { orderer } from "./orders";

export function tallyOf({ draining, drainKnown, agents, parked }: Host): DrainTally {
  const share = Number(draining);
  return {
    hosts: 1,
    draining: share,
    drainKnown: share * Number(drainKnown),
    agentsToDrain: share * (agents ?? 0),
    parked: share * (parked ?? 0),
  };
}

export function hostDrainButton(caller: Caller, host: Host): HTMLElement {
  return drainButton(caller, host.name, { hosts: [host.name] }, tallyOf(host));
}

/** Drains those hosts or, if all are draining, lets them take agents again. */
export function drainButton(
  caller: Caller,
  what: string,
  chosen: { hosts: string[] } | { region: string },
  tally: DrainTally,
): HTMLElement {
  const draining = tally.draining < tally.hosts;
  return actionButton(
    caller,
    "operate",
    draining ? "Drain" : "Undo drain",
    (order = orderer(STATUS_PATH)) => ({
      question: draining
        ? `Move every agent off ${what} (${counted(tally.hosts, "host")}) and admit no more? Any that asked to stay will be parked.`
        : `Let agents onto ${what} again?`,
      danger: draining,
      perform: async () => {
        await order(draining ? "/v1/drain" : "/v1/undrain", chosen);
        // A host that is down stays out of service, so this claims no more than the order did.
        return draining ? `Draining ${what}` : `The drain of ${what} is undone. Hosts that are up take agents again.`;
      },
    }),
    what,
  );
}

/** How far the drain has come among some hosts, or an empty string. Nothing is called safe on old or missing news. */
export function drainProgress(
  { hosts, draining, drainKnown, agentsToDrain, parked }: DrainTally,
  stale: boolean,
): string {
  if (draining === 0) {
    return "";
  }
  if (stale || drainKnown < draining) {
    return stale ? "progress unknown" : "waiting for a depot";
  }
  if (agentsToDrain > 0) {
    return `${counted(agentsToDrain, "agent")} to go`;
  }
  const note = parked === 0 ? "" : `; ${counted(parked, "agent")} parked`;
  if (draining < hosts) {
    return `${count(draining)} of ${counted(hosts, "host")} drained; the rest are in use${note}`;
  }
  return (hosts === 1 ? "the host is safe to switch off" : "its hosts are safe to switch off") + note;
}
