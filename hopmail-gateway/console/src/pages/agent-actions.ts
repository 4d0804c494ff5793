import { type Action, actionButton, ask, field } from "../actions";
import { ApiError, agentPath, call } from "../api";
import { el } from "../dom";
import type { Agent, Caller } from "../model";
import type { Visit } from "../page";

export function agentButtons({ caller, feed }: Visit, { name, phase }: Agent): HTMLElement[] {
  const plain = (label: string, question: string, done: string, danger = false) =>
    actionButton(caller, label, () => ({
      question,
      danger,
      perform: async () => {
        await call("POST", `${agentPath(name)}/${label.toLowerCase()}`);
        return done;
      },
    }));
  const pausing =
    phase === "paused"
      ? [
          plain("Resume", `Run ${name} again, starting with whatever it failed on?`, "Resumed"),
          plain(
            "Skip",
            `Drop the message or timer that ${name} failed on? It will never take effect.`,
            "Skipped",
            true,
          ),
        ]
      : [plain("Pause", `Stop ${name}'s turns? Its mail is still saved.`, "Paused")];
  const onclick = () => ask(sending(caller, name));
  return [
    el("button", { type: "button", disabled: caller.role === "read", onclick }, "Send"),
    actionButton(caller, "Move", () => moving(name, feed.latest?.hosts.map((host) => host.name) ?? [])),
    ...pausing,
    plain("Retire", `Close ${name}'s mailbox for good? Its name can never be used again.`, "Retiring", true),
  ];
}

export function resolveButtons({ caller }: Visit, agent: string, effect: string): HTMLElement[] {
  return [true, false].map((acted) =>
    actionButton(caller, acted ? "It acted" : "It did not act", () => ({
      question: `Check the device first. This settles effect ${effect} and releases the device's later commands.`,
      danger: true,
      perform: async () => {
        await call("POST", `${agentPath(agent)}/resolve`, { effect, acted });
        return "Resolved";
      },
    })),
  );
}

function moving(agent: string, hosts: string[]): Omit<Action, "label"> {
  const host = el("input", { required: true, autocomplete: "off" });
  host.setAttribute("list", "hosts");
  return {
    question: `Move ${agent}, with its state and mailbox.`,
    fields: [field("Host", host), el("datalist", { id: "hosts" }, ...hosts.map((value) => el("option", { value })))],
    perform: async () => {
      await call("POST", `${agentPath(agent)}/move`, { host: host.value.trim() });
      return `Moved to ${host.value}`;
    },
  };
}

/** One dialog keeps one lane and one number, so pressing Send again after a failure cannot send twice. */
function sending(caller: Caller, agent: string): Action {
  const kind = el("input", { required: true, placeholder: "The message's class, such as Reading" });
  const value = el("textarea", { required: true, value: "{}", rows: 5, spellcheck: false });
  let lane: { id: string; next: number } | undefined;
  return {
    label: "Send",
    question: `Send ${agent} a message from @${caller.name}/console.`,
    fields: [field("Kind", kind), field("Value, as JSON", value)],
    perform: async () => {
      JSON.parse(value.value);
      lane ??= await call<{ id: string; next: number }>("POST", "/v1/lanes", {
        agent,
        sender: `${caller.name}/console`,
      });
      // Spliced as text, since parsing would round long integers.
      const body = `{"kind":${JSON.stringify(kind.value.trim())},"value":${value.value}}`;
      await call("PUT", `/v1/lanes/${lane.id}/messages/${lane.next}`, body).catch((error) => {
        const unknown = error instanceof ApiError && [0, 500, 504].includes(error.status);
        throw unknown ? new Error(`${error.message} It may be saved. Press Send again: it cannot double.`) : error;
      });
      return `Saved as message ${lane.next}`;
    },
  };
}
