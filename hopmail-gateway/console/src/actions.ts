import { describe, inDoubt, sentence } from "./api";
import { type Child, display, el, openDialog } from "./dom";
import type { Caller, Right } from "./model";
import { may } from "./rights";

export interface Action {
  label: string;
  /** What will happen, shown before it does. */
  question: string;
  fields?: Child[];
  danger?: boolean;
  /** People rely on all of its outcome, so that is shown even if the dialog has been closed. */
  mustBeRead?: boolean;
  /** Resolves to the words that report success, or to something that the dialog stays open to show. */
  perform: (closed: AbortSignal) => Promise<string | HTMLElement>;
}

/**
 * A button for an operator's action. The cluster checks the right again.
 * `value` names what it acts on: `fill` keeps a button that looks the same, and with it the old action.
 */
export function actionButton(
  caller: Caller,
  right: Right,
  label: string,
  action: () => Omit<Action, "label">,
  value = "",
): HTMLElement {
  const denied = !may(caller, right);
  const title = denied ? `Needs the right to ${right}` : "";
  return el(
    "button",
    { type: "button", disabled: denied, title, value, onclick: () => ask({ label, ...action() }) },
    label,
  );
}

/** Confirms an action in a dialog, which stays open to show a refusal. */
export function ask(action: Action): void {
  const problem = el("p", { className: "problem", role: "alert" });
  const confirm = el("button", { className: action.danger ? "danger" : "primary" }, action.label);
  const cancel: HTMLElement = el("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const result = el("div", { role: "status" });
  const closed = new AbortController();
  const onsubmit = async (event: Event) => {
    event.preventDefault();
    if (!confirm.isConnected) {
      // It has been done, but Enter still submits a form that has no button.
      return;
    }
    confirm.disabled = true;
    // A request cannot be called back, so from here nothing may look as if it could.
    cancel.textContent = "Close";
    problem.textContent = "";
    result.textContent = "Sent. Closing this does not stop it.";
    try {
      const outcome = await action.perform(closed.signal);
      if (typeof outcome !== "string" && !dialog.open && action.mustBeRead) {
        display(el("h2", "", action.label), el("div", { role: "alert" }, outcome));
      } else if (typeof outcome === "string" || !dialog.open) {
        toast(typeof outcome === "string" ? outcome : ((outcome.querySelector("p") ?? outcome).textContent ?? ""));
        dialog.close();
      } else {
        result.replaceChildren(outcome);
        confirm.remove();
      }
    } catch (error) {
      result.textContent = "";
      problem.textContent = explain(error);
      confirm.disabled = false;
      if (!dialog.open) {
        toast(`${action.label}: ${problem.textContent}`, true);
      }
    }
  };
  const form = el(
    "form",
    { onsubmit },
    el("h2", "", action.label),
    el("p", "", action.question),
    ...(action.fields ?? []),
    problem,
    result,
    el("div", "buttons", cancel, confirm),
  );
  const dialog = openDialog(form);
  dialog.addEventListener("close", () => closed.abort());
}

function explain(error: unknown): string {
  const words = describe(error);
  const said = words.includes("taken effect");
  return inDoubt(error) && !said ? `${sentence(error)} It may or may not have taken effect.` : words;
}

function toast(text: string, failed = false): void {
  const note = el("div", { className: failed ? "toast failed" : "toast", role: failed ? "alert" : "status" }, text);
  document.querySelector(".toast")?.remove();
  document.body.append(note);
  setTimeout(() => note.remove(), 6000);
}

export function field(label: string, input: HTMLElement): HTMLElement {
  return el("label", "field", label, input);
}
