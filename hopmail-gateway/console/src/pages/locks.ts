import { actionButton } from "../actions";
import { describe, poll, STATUS_PATH } from "../api";
import { badge, el, empty, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock, count, counted } from "../format";
import { agentLink } from "../links";
import type { Caller } from "../model";
import { orderer } from "../orders";
import type { Page } from "../page";

interface Command {
  time: string;
  device: string;
  agent: string;
  id: string;
  summary: string;
}

interface Lock {
  host: string;
  device: string;
  connector: string;
  except: string[];
  balanced: boolean;
  lostKnown: boolean;
  lostCount: number;
  lost: Command[];
  withheldCount: number;
  withheld: Command[];
}

interface Locks {
  locks: Lock[];
  total: number;
  unreported: string[];
  restoreOpen: boolean;
}

const SHOWN = 100;
const HOSTS_NAMED = 20;

/** The devices that a restore has locked, each with its lost commands beside the withheld. */
export const locksPage: Page = ({ caller, signal }) => {
  const input = el("input", { placeholder: "Only this host", ariaLabel: "Only this host", autocomplete: "off" });
  const list = el("div", "stack");
  const show = async () => {
    const host = input.value.trim();
    const parts = await Promise.all([
      poll<Locks>("/v1/locks"),
      host ? poll<Locks>(`/v1/locks?${new URLSearchParams({ host })}`) : undefined,
    ]).then(
      ([all, own = all]) => cards(caller, own, noLockText(host, all)),
      (error) => [el("p", "problem", describe(error))],
    );
    if (host === input.value.trim()) {
      fill(list, ...parts);
    }
  };
  input.onchange = show;
  repeat(show, signal, 2000);
  return el("div", "stack", el("div", "title", el("h1", "", "Locked devices")), el("div", "filters", input), list);
};

/** An empty list proves little: the filter may be mistyped, or a host may have locks that it has yet to report. */
function noLockText(host: string, { total, unreported }: Locks): string {
  if (total > 0) {
    return `No device of ${host} is known to be locked, but the cluster has ${counted(total, "lock")}. Clear the filter to see all.`;
  }
  return unreported.length > 0
    ? "No lock is known yet, but not every host has been heard since the restore."
    : "Nothing is locked. A restore locks each device that may have been commanded after its backup.";
}

function cards(caller: Caller, { locks, total, unreported, restoreOpen }: Locks, whenEmpty: string): HTMLElement[] {
  const parts = locks.slice(0, SHOWN).map((lock) => lockCard(caller, lock));
  if (total === 0) {
    parts.push(el("div", "card", empty(whenEmpty)));
  } else if (total > SHOWN) {
    parts.push(empty(`and ${count(total - SHOWN)} more. Name a host to see its own.`));
  }
  if (unreported.length > 0) {
    const names = unreported.slice(0, HOSTS_NAMED).join(", ") + (unreported.length > HOSTS_NAMED ? ", …" : "");
    parts.push(
      empty(`Not heard since the restore, and may lock more: ${counted(unreported.length, "host")} (${names}).`),
    );
  }
  if (locks.some((lock) => lock.lostCount === 0)) {
    parts.push(empty("To end every lock that has no known lost command, run: hopmail unlock --unproved --write-off"));
  }
  if (restoreOpen) {
    parts.push(
      empty(
        "The last restore is open, so hosts and connectors that are added now are locked too. To close it and end every lock, run: hopmail unlock --all --write-off",
      ),
    );
  }
  return parts;
}

function label({ host, device, connector }: Lock): string {
  return connector ? `the shared connector ${connector}` : `${device || "every device"} of ${host}`;
}

function lockCard(caller: Caller, lock: Lock): HTMLElement {
  const lost = lock.lostKnown
    ? count(lock.lostCount)
    : lock.lostCount
      ? `at least ${count(lock.lostCount)}`
      : "not known";
  const name = label(lock) + (lock.except.length > 0 ? `, except ${lock.except.join(", ")}` : "");
  return el(
    "section",
    { className: "card lock", ariaLabel: label(lock) },
    el(
      "div",
      "title",
      el("strong", "", name),
      lock.balanced ? badge("role", "Each repeat was withheld") : badge("device-locked", "A repeat may still come"),
      el("div", "buttons", unlockButton(caller, lock)),
    ),
    el(
      "div",
      "beside",
      el(
        "div",
        "",
        el("h2", "", `Sent after the backup: ${lost}`),
        commands(lock.lost, "No host has a record of any."),
      ),
      el(
        "div",
        "",
        el("h2", "", `Withheld since the restore: ${count(lock.withheldCount)}`),
        commands(lock.withheld, "None yet."),
      ),
    ),
  );
}

function commands(all: Command[], whenEmpty: string): HTMLElement {
  const rows = all.map(({ time, device, agent, summary }) => [clock(time), device, agentLink(agent), summary]);
  return table(["Recorded", "Device", "Agent", "Command"], rows, whenEmpty);
}

function unlockButton(caller: Caller, lock: Lock): HTMLElement {
  const { host, device, connector, balanced } = lock;
  const target = connector ? { connector } : device ? { host, device } : { host };
  return actionButton(
    caller,
    "hold",
    balanced ? "Unlock" : "Write off and unlock",
    (order = orderer(STATUS_PATH)) => ({
      question: balanced
        ? `Each lost command has had its repeat withheld. Let commands reach ${label(lock)} again? Those that were withheld are not sent.`
        : `An agent may yet send one of the lost commands again, and it would then be carried out twice. Unlock ${label(lock)} all the same?`,
      danger: !balanced,
      perform: async () => {
        await order("/v1/unlock", { ...target, writeOff: !balanced });
        return `Unlocked ${label(lock)}`;
      },
    }),
    JSON.stringify(target),
  );
}
