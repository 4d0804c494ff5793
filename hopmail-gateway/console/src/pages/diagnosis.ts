import { agentPath, call, describe } from "../api";
import { badge, type Child, display, el, table } from "../dom";
import { bytes, clock, count } from "../format";
import { agentLink, href } from "../links";
import type { Agent, Diagnosis, Failure } from "../model";
import type { Visit } from "../page";
import { messageView } from "../values";
import { effectButtons, resendButton } from "./agent-actions";

/** Opens a failure whole in a dialog, since a diagnosis leaves out large content. */
function readButton(agent: string, { id }: Failure): HTMLElement {
  const onclick = async () => {
    const shown = await call<Failure>("GET", `${agentPath(agent)}/failures/${id}`).then(
      ({ what, content, error }) => [
        el("h2", "", what),
        content && messageView(content, Number.POSITIVE_INFINITY),
        el("pre", "", error),
      ],
      (error) => [el("p", "problem", describe(error))],
    );
    display(...shown);
  };
  return el("button", { type: "button", value: id, onclick }, "Read");
}

function content({ content, bytes: size }: Pick<Failure, "content" | "bytes">): Child {
  return content && size > 0 ? messageView(content) : bytes(size);
}

export function failureView(agent: string, failure: Failure): Child[] {
  return [
    el("p", "", `On ${failure.what}, with the id ${failure.id}`),
    content(failure),
    el("pre", "", failure.error),
    el("div", "buttons", readButton(agent, failure)),
  ];
}

export function effectTable(
  visit: Visit,
  { name, effects }: Agent,
  { commands }: Diagnosis,
  unapproved: string[],
): HTMLElement {
  const rows = effects.map((effect) => {
    const command = commands.find((each) => each.effect === effect.id);
    const waits = unapproved.includes(effect.id)
      ? el("a", { href: href("approvals") }, "waits for approval")
      : "pending";
    return [
      effect.id,
      `${effect.connector} / ${effect.device}${effect.host && ` on ${effect.host}`}`,
      command && content(command),
      count(effect.attempts),
      effect.lastError,
      el(
        "div",
        "buttons",
        effect.unknown ? badge("unknown-effect", "unknown") : waits,
        ...effectButtons(visit, name, effect),
      ),
    ];
  });
  return table(["Effect", "Device", "Command", "#Attempts", "Last error", "Outcome"], rows, "No effect is unfinished.");
}

export function outboxTable({ receivers }: Diagnosis): HTMLElement {
  const rows = receivers.map((each) => [agentLink(each.name), count(each.messages), bytes(each.bytes), each.reason]);
  return table(["To", "#Messages", "#Size", "Why it waits"], rows, "No mail waits to leave.");
}

export function timerTable({ timers }: Diagnosis): HTMLElement {
  return table(
    ["Timer", "Due"],
    timers.map(({ name, due }) => [name, clock(due)]),
    "No timer is set.",
  );
}

export function skippedTable(visit: Visit, agent: string, { skipped }: Diagnosis): HTMLElement {
  const rows = skipped
    .toReversed()
    .map(({ failure, time, operator, resendable }) => [
      `${clock(time)}, by ${operator}`,
      failure.what,
      content(failure),
      el("div", "buttons", readButton(agent, failure), resendable && resendButton(visit, agent, failure)),
    ]);
  return table(["Skipped", "What", "Content", ""], rows, "Nothing has been skipped.");
}
