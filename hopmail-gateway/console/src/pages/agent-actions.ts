import { type Action, actionButton, field } from "../actions";
import { agentPath } from "../api";
import { el } from "../dom";
import type { Agent, Failure } from "../model";
import { orderer } from "../orders";
import type { Visit } from "../page";
import { sending } from "./sending";

interface Order {
  label: string;
  verb: string;
  question: string;
  done: string;
  /** Names what the order is about, so that it can never hit something that has taken its place. */
  body?: object;
  danger?: boolean;
  /** The boxes that the operator may tick, by their names in the body. */
  claims?: Record<string, string>;
}

const NOT_ACTED_CLAIMS = {
  pathIsClear: "No proxy or gateway still holds the request (--path-is-clear)",
  hostIsOff: "Each host that may still send it is off or has been rebooted (--host-is-off)",
};

function orderButton({ caller }: Visit, agent: string, given: Order) {
  const { label, verb, question, done, body, danger, claims = {} } = given;
  const action = () => {
    const order = orderer(agentPath(agent));
    const boxes = Object.entries(claims).map(([name, text]) => ({
      name,
      text,
      box: el("input", { type: "checkbox" }),
    }));
    const ticks = () => Object.fromEntries(boxes.map(({ name, box }) => [name, box.checked]));
    return {
      question,
      danger,
      fields: boxes.map(({ text, box }) => el("div", {}, el("label", {}, box, ` ${text}`))),
      perform: () => order(`${agentPath(agent)}/${verb}`, body && { ...body, ...ticks() }).then(() => done),
    };
  };
  return actionButton(caller, "operate", label, action, JSON.stringify(body ?? {}));
}

export function agentButtons(visit: Visit, { name, phase }: Agent, failure: Failure | null): HTMLElement[] {
  const { caller, feed } = visit;
  const button = (order: Order) => orderButton(visit, name, order);
  const pausing = [
    phase === "paused"
      ? // Unlike resume, retry is answered only once the failed turn has passed or has failed again.
        button({
          label: "Resume",
          verb: "retry",
          question: `Run ${name} again, starting with whatever it failed on?`,
          done: "Resumed",
        })
      : button({
          label: "Pause",
          verb: "pause",
          question: `Stop ${name}'s turns? Its mail is still saved.`,
          done: "Paused",
        }),
  ];
  if (failure) {
    const question = `Drop ${failure.what}, which ${name} failed on? It takes no effect unless it is sent again.`;
    pausing.push(
      button({ label: "Skip", verb: "skip", question, done: "Skipped", body: { id: failure.id }, danger: true }),
    );
  }
  return [
    actionButton(caller, "send", "Send", () => sending(visit, name)),
    actionButton(caller, "operate", "Move", () => moving(name, feed.latest?.hosts.map((host) => host.name) ?? [])),
    ...pausing,
    button({
      label: "Retire",
      verb: "retire",
      question: `Close ${name}'s mailbox for good? Its name can never be used again.`,
      done: "Retiring",
      danger: true,
    }),
  ];
}

export function resendButton(visit: Visit, agent: string, { id, what }: Failure): HTMLElement {
  const question = `Put ${what} back in the mailbox, behind all that was sent since?`;
  return orderButton(visit, agent, {
    label: "Send again",
    verb: "resend",
    question,
    done: "Saved again",
    body: { id },
  });
}

export function effectButtons(visit: Visit, agent: string, { id: effect, unknown }: Agent["effects"][number]) {
  if (!unknown) {
    const question = `Start no more attempts at effect ${effect}? One that is under way may still act.`;
    const done = "No more attempts will start";
    return [
      orderButton(visit, agent, {
        label: "Withdraw",
        verb: "withdraw",
        question,
        done,
        body: { effect },
        danger: true,
      }),
    ];
  }
  return [true, false].map((acted) =>
    orderButton(visit, agent, {
      label: acted ? "It acted" : "It did not act",
      verb: "resolve",
      question: `Check the device first. This settles effect ${effect} and releases the device's later commands.`,
      done: "Resolved",
      body: { effect, acted },
      claims: acted ? {} : NOT_ACTED_CLAIMS,
      danger: true,
    }),
  );
}

function moving(agent: string, hosts: string[]): Omit<Action, "label"> {
  const host = el("input", { required: true, autocomplete: "off" });
  const order = orderer(agentPath(agent));
  host.setAttribute("list", "hosts");
  return {
    question: `Move ${agent}, with its state and mailbox.`,
    fields: [field("Host", host), el("datalist", { id: "hosts" }, ...hosts.map((value) => el("option", { value })))],
    perform: async () => {
      const now = await order<{ host: string }>(`${agentPath(agent)}/move`, { host: host.value.trim() });
      return `Moved to ${now.host}`;
    },
  };
}
