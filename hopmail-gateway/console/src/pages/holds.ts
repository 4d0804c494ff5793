import { actionButton, field } from "../actions";
import { call, describe, poll } from "../api";
import { badge, el, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock, counted } from "../format";
import { agentLink } from "../links";
import type { Caller } from "../model";
import type { Page } from "../page";
import { limits } from "../rights";

interface Hold {
  id: string;
  scope: { region: string; host: string; device: string };
  person: string;
  reason: string;
  placed: string;
}

interface HoldStatus {
  hold: Hold;
  inForce: boolean;
  pendingHosts: string[];
  pendingHostsOmitted: number;
  attemptsOmitted: number;
  depotsLacking: number[];
  rosterHasIt: boolean;
  attempts: { agent: string; command: string; host: string; device: string; why: string }[];
}

interface HoldList {
  holds: HoldStatus[];
  complete: boolean;
}

const INCOMPLETE =
  "This list is incomplete, since the roster or a depot does not answer. Other holds may be in force, and a listed one may have been released.";
const REFRESH_MILLIS = 2000;
const HOSTS_NAMED = 20;

/** The devices that operators have put off limits, and where each hold is still pending. */
export const holdsPage: Page = ({ caller, signal }) => {
  const list = el("div", "card");
  const show = async () => {
    fill(
      list,
      await poll<HoldList>("/v1/holds").then(
        ({ holds, complete }) =>
          el(
            "div",
            "",
            !complete && el("p", { className: "problem", role: "alert" }, INCOMPLETE),
            table(
              ["Covers", "State", "Person", "Reason", "Placed", "Id", ""],
              holds.map((status) => row(caller, status)),
              complete ? "Nothing is held." : "It is not known whether anything is held.",
            ),
          ),
        (error) => el("p", "problem", describe(error)),
      ),
    );
  };
  repeat(show, signal, REFRESH_MILLIS);
  const title = el("div", "title", el("h1", "", "Holds"), el("div", "buttons", addButton(caller)));
  return el("div", "stack", title, list);
};

function row(caller: Caller, status: HoldStatus) {
  const { hold, inForce, rosterHasIt } = status;
  const word = !rosterHasIt ? "Unconfirmed" : inForce ? "In force" : "Pending";
  const state = el("div", "", badge(inForce && rosterHasIt ? "healthy" : "stalled", word), ...doubts(status));
  return [label(hold), state, hold.person, hold.reason, clock(hold.placed), hold.id, releaseButton(caller, hold)];
}

function label({ scope: { device, host, region } }: Hold): string {
  const parts = [device && `device ${device}`, host && `host ${host}`, region && `region ${region}`];
  return parts.filter(Boolean).join(" in ") || "everything";
}

function doubts(status: HoldStatus): HTMLElement[] {
  const { pendingHosts, pendingHostsOmitted, depotsLacking, rosterHasIt, attempts, attemptsOmitted } = status;
  const pending = pendingHosts.length + pendingHostsOmitted;
  const names = pendingHosts.slice(0, HOSTS_NAMED).join(", ") + (pending > HOSTS_NAMED ? ", …" : "");
  const lines = [
    pending > 0 && `It waits for ${counted(pending, "host")}: ${names}.`,
    attemptsOmitted > 0 &&
      `Not shown: ${counted(attemptsOmitted, "command")} that may still land. See: hopmail hold list`,
    depotsLacking.length > 0 && `These depots have not confirmed it yet: ${depotsLacking.join(", ")}.`,
    !rosterHasIt && "The roster has not confirmed it. It may be new, or on its way out after a release.",
  ];
  return [
    ...lines.filter(Boolean).map((line) => el("p", "", line)),
    ...attempts.map(({ agent, host, device, why }) =>
      el("p", "", "A command of ", agentLink(agent), ` may still reach ${device} from ${host || "any host"}: ${why}.`),
    ),
  ];
}

/** Each dialog has one key, so that a repeat after an error is the same hold. */
function placer(): (...bodies: object[]) => Promise<HTMLElement> {
  const key = crypto.randomUUID();
  return async (...bodies) => {
    const results = await Promise.allSettled(
      bodies.map((body) => call<HoldStatus>("POST", "/v1/holds", body, { key })),
    );
    const placed = results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
    const errors = results.flatMap((result) => (result.status === "rejected" ? [result.reason] : []));
    if (placed.length === 0) {
      throw errors[0];
    }
    return watch(placed, errors.map(describe));
  };
}

/** Says how those holds stand, for as long as it is shown. `failures` are those of the others that were asked for. */
function watch(placed: HoldStatus[], failures: string[]): HTMLElement {
  const view = el("div", "");
  const show = ({ holds, complete }: HoldList) => {
    const now = placed.map(({ hold }) => ({ hold, status: holds.find((status) => status.hold.id === hold.id) }));
    const partial = failures.length > 0 || (now.length > 1 && now.some(({ status }) => !status?.inForce));
    fill(
      view,
      partial && el("p", "problem", "The stop is NOT complete, so commands may still be sent."),
      ...failures.map((failure) => el("p", "problem", failure)),
      ...now.flatMap(({ hold, status }) => [verdict(hold, status, complete), ...(status ? doubts(status) : [])]),
    );
  };
  show({ holds: placed, complete: true });
  const gone = new AbortController();
  const refresh = async () =>
    view.isConnected
      ? show(await poll<HoldList>("/v1/holds").catch(() => ({ holds: [], complete: false })))
      : gone.abort();
  setTimeout(() => repeat(refresh, gone.signal, REFRESH_MILLIS), REFRESH_MILLIS);
  return view;
}

function verdict(hold: Hold, status: HoldStatus | undefined, complete: boolean): HTMLElement {
  if (status?.inForce) {
    return el("p", "", `The hold on ${label(hold)} is in force.`);
  }
  const state = status
    ? "is PENDING, so commands may still be sent"
    : complete
      ? "has been RELEASED"
      : "cannot be checked just now, and may have been released";
  return el("p", "problem", `The hold on ${label(hold)} ${state}.`);
}

/** False only if the roster says that no host is assigned that device or reports it. */
async function isKnown(device: string): Promise<boolean> {
  const after = encodeURIComponent([...device].slice(0, -1).join(""));
  return poll<{ devices: { name: string }[]; next?: string }>(`/v1/devices?limit=1000&after=${after}`).then(
    ({ devices, next }) => devices.some(({ name }) => name === device) || Boolean(next && next < device),
    () => true,
  );
}

/** It fills itself later, so that a silent roster does not hold back the answer. */
function nameCheck(device: string): HTMLElement {
  const warning = el("p", "problem");
  void Promise.all([device, device.toLowerCase()].map(isKnown)).then((known) => {
    warning.textContent = known.includes(true) ? "" : `Check the name: no host is assigned ${device} or reports it.`;
  });
  return warning;
}

/** For every page's header. Nothing has to be typed. It stops as much as the caller may. */
export function stopButton(caller: Caller): HTMLElement {
  const button = actionButton(caller, "hold", "Emergency stop", (place = placer()) => {
    const regions = [...new Set(limits(caller, "hold").map(({ region }) => region))];
    const scopes = regions.length ? regions.map((region) => ({ region })) : [{ all: true }];
    const reason = el("input", { value: "emergency stop", required: true, maxLength: 200 });
    return {
      question: `Stop all commands to all devices${regions.length ? ` in ${regions.join(", ")}` : ""}? Those that wait are refused. Reads and events go on. This replaces no physical lock.`,
      fields: [field("Reason", reason)],
      danger: true,
      mustBeRead: true,
      perform: () => place(...scopes.map((scope) => ({ ...scope, reason: reason.value }))),
    };
  });
  button.classList.add("danger");
  return button;
}

function addButton(caller: Caller): HTMLElement {
  return actionButton(caller, "hold", "Add a hold", (place = placer()) => {
    const name = () => el("input", { autocomplete: "off", maxLength: 200 });
    const inputs = { Device: name(), Host: name(), Region: name(), Person: name(), Reason: name() };
    inputs.Reason.required = true;
    inputs.Region.value = limits(caller, "hold")[0]?.region ?? "";
    const given = (input: HTMLInputElement) => input.value.trim() || undefined;
    return {
      question:
        "Name a device, a host or a region. No command that matches every name is sent until the hold is released. This replaces no physical lock.",
      fields: Object.entries(inputs).map(([text, input]) => field(text, input)),
      mustBeRead: true,
      perform: async () => {
        const scope = { device: given(inputs.Device), host: given(inputs.Host), region: given(inputs.Region) };
        if (!Object.values(scope).some(Boolean)) {
          throw new Error("Name a device, a host or a region. To hold everything, use the emergency stop.");
        }
        const standing = await place({ ...scope, person: given(inputs.Person), reason: inputs.Reason.value });
        return el("div", "", standing, scope.device && nameCheck(scope.device));
      },
    };
  });
}

function releaseButton(caller: Caller, hold: Hold): HTMLElement {
  return actionButton(
    caller,
    "hold",
    "Release",
    () => ({
      question: `End ${hold.person}’s hold on ${label(hold)} (${hold.reason})? Agents may then send commands, unless another hold covers them. Those that it has refused are not sent.`,
      danger: true,
      perform: async () => {
        const { era } = await poll<{ era: number }>("/v1/era");
        const path = `/v1/holds/${encodeURIComponent(hold.id)}?era=${era}`;
        const { depotsUnconfirmed } = await call<{ depotsUnconfirmed: number[] }>("DELETE", path);
        const released = `Released the hold on ${label(hold)}`;
        return depotsUnconfirmed.length === 0
          ? released
          : el(
              "p",
              "problem",
              `${released}. These depots have yet to hear of that, and may refuse commands until they do: ${depotsUnconfirmed.join(", ")}.`,
            );
      },
    }),
    hold.id,
  );
}
