import { call, describe } from "./api";
import { type Child, el } from "./dom";
import { counted } from "./format";
import type { Caller, Host } from "./model";

export interface Action {
  label: string;
  /** What will happen, shown before it does. */
  question: string;
  fields?: Child[];
  danger?: boolean;
  /** Resolves to the words that report success. */
  perform: () => Promise<string>;
}

/** A button for an operator's action. The cluster checks the role again. */
export function actionButton(caller: Caller, label: string, action: () => Omit<Action, "label">): HTMLElement {
  const denied = caller.role !== "admin";
  const title = denied ? "Needs the admin role" : "";
  return el("button", { type: "button", disabled: denied, title, onclick: () => ask({ label, ...action() }) }, label);
}

/** Confirms an action in a dialog, which stays open to show a refusal. */
export function ask(action: Action): void {
  const problem = el("p", { className: "problem", role: "alert" });
  const confirm = el("button", { className: action.danger ? "danger" : "primary" }, action.label);
  const cancel: HTMLElement = el("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const onsubmit = async (event: Event) => {
    event.preventDefault();
    confirm.disabled = true;
    try {
      toast(await action.perform());
      dialog.close();
    } catch (error) {
      problem.textContent = describe(error);
      confirm.disabled = false;
    }
  };
  const form = el(
    "form",
    { onsubmit },
    el("h2", "", action.label),
    el("p", "", action.question),
    ...(action.fields ?? []),
    problem,
    el("div", "buttons", cancel, confirm),
  );
  const dialog: HTMLDialogElement = el("dialog", { onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
}

function toast(text: string): void {
  const note = el("div", { className: "toast", role: "status" }, text);
  document.querySelector(".toast")?.remove();
  document.body.append(note);
  setTimeout(() => note.remove(), 6000);
}

export function field(label: string, input: HTMLElement): HTMLElement {
  return el("label", "field", label, input);
}

/** Drains these hosts or, if all are draining, puts them back in service. */
export function drainButton(caller: Caller, what: string, hosts: Host[]): HTMLElement {
  const draining = !hosts.every((host) => host.draining);
  return actionButton(caller, draining ? "Drain" : "Undo drain", () => ({
    question: draining
      ? `Move every agent off ${what} (${counted(hosts.length, "host")}) and admit no more?`
      : `Let agents onto ${what} again?`,
    danger: draining,
    perform: async () => {
      await call("POST", draining ? "/v1/drain" : "/v1/undrain", { hosts: hosts.map((host) => host.name) });
      return draining ? `Draining ${what}` : `${what} is back in service`;
    },
  }));
}
