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
  depotsLacking: number[];
  rosterHasIt: boolean;
  attempts: { agent: string; command: string; host: string; device: string; why: string }[];
}

const HOSTS_NAMED = 20;

/** The devices that operators have put off limits, and where each hold is still pending. */
export const holdsPage: Page = ({ caller, signal }) => {
  const list = el("div", "card");
  const show = async () => {
    fill(
      list,
      await poll<{ holds: HoldStatus[] }>("/v1/holds").then(
        ({ holds }) =>
          table(
            ["Covers", "State", "Person", "Reason", "Placed", "Id", ""],
            holds.map((status) => row(caller, status)),
            "Nothing is held.",
          ),
        (error) => el("p", "problem", describe(error)),
      ),
    );
  };
  repeat(show, signal, 2000);
  const title = el("div", "title", el("h1", "", "Holds"), el("div", "buttons", addButton(caller)));
  return el("div", "stack", title, list);
};

function row(caller: Caller, status: HoldStatus) {
  const { hold, inForce } = status;
  const state = el("div", "", inForce ? badge("healthy", "In force") : badge("stalled", "Pending"), ...doubts(status));
  return [label(hold), state, hold.person, hold.reason, clock(hold.placed), hold.id, releaseButton(caller, hold)];
}

function label({ scope: { device, host, region } }: Hold): string {
  const parts = [device && `device ${device}`, host && `host ${host}`, region && `region ${region}`];
  return parts.filter(Boolean).join(" in ") || "everything";
}

function doubts({ pendingHosts, depotsLacking, rosterHasIt, attempts }: HoldStatus): HTMLElement[] {
  const names = pendingHosts.slice(0, HOSTS_NAMED).join(", ") + (pendingHosts.length > HOSTS_NAMED ? ", …" : "");
  const lines = [
    pendingHosts.length > 0 && `It waits for ${counted(pendingHosts.length, "host")}: ${names}.`,
    depotsLacking.length > 0 && `These depots have not confirmed it yet: ${depotsLacking.join(", ")}.`,
    !rosterHasIt && "The roster has not confirmed it yet, so it cannot be released.",
  ];
  return [
    ...lines.filter(Boolean).map((line) => el("p", "", line)),
    ...attempts.map(({ agent, host, device, why }) =>
      el("p", "", "A command of ", agentLink(agent), ` may still reach ${device} from ${host || "any host"}: ${why}.`),
    ),
  ];
}

/** Each dialog has one key, so that a repeat after an error is the same hold. */
function placer(): (body: object) => Promise<HTMLElement> {
  const key = crypto.randomUUID();
  return async (body) => {
    const status = await call<HoldStatus>("POST", "/v1/holds", body, { key });
    const verdict = status.inForce
      ? `The hold on ${label(status.hold)} is in force.`
      : `The hold on ${label(status.hold)} is PENDING, so commands may still be sent. Watch it on the holds page.`;
    return el("div", "", el("p", status.inForce ? "" : "problem", verdict), ...doubts(status));
  };
}

/** For every page's header. Nothing has to be typed. It stops as much as the caller may. */
export function stopButton(caller: Caller): HTMLElement {
  const regions = [...new Set(limits(caller, "hold").map(({ region }) => region))];
  const scopes = regions.length ? regions.map((region) => ({ region })) : [{ all: true }];
  const button = actionButton(caller, "hold", "Emergency stop", (place = placer()) => {
    const reason = el("input", { value: "emergency stop", required: true, maxLength: 200 });
    return {
      question: `Stop all commands to all devices${regions.length ? ` in ${regions.join(", ")}` : ""}? Those that wait are refused. Reads and events go on. This replaces no physical lock.`,
      fields: [field("Reason", reason)],
      danger: true,
      perform: async () =>
        el("div", "", ...(await Promise.all(scopes.map((scope) => place({ ...scope, reason: reason.value }))))),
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
      perform: async () => {
        const scope = { device: given(inputs.Device), host: given(inputs.Host), region: given(inputs.Region) };
        if (!Object.values(scope).some(Boolean)) {
          throw new Error("Name a device, a host or a region. To hold everything, use the emergency stop.");
        }
        return place({ ...scope, person: given(inputs.Person), reason: inputs.Reason.value });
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
        await call("DELETE", `/v1/holds/${encodeURIComponent(hold.id)}?era=${era}`);
        return `Released the hold on ${label(hold)}`;
      },
    }),
    hold.id,
  );
}
