import { actionButton } from "../actions";
import { call, describe, poll } from "../api";
import { el, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock } from "../format";
import { agentLink } from "../links";
import type { Agent, Caller, Message } from "../model";
import type { Page } from "../page";
import { may } from "../rights";
import { messageView } from "../values";

interface ApprovalRequest {
  agent: string;
  effect: string;
  host: string;
  device: string;
  command: Message;
  deadline: string;
  requester: string;
  cause: string;
  approvers: string[];
  missing: number;
}

const HEADINGS = ["Device", "Command", "Agent", "Recorded on", "Deadline", "Approved by", "#Still needs", ""];
const COMMAND_CHARS = 200;

/** The commands that wait for a second person. */
export const approvalsPage: Page = ({ caller, signal }) => {
  const list = el("div", "card");
  const show = ({ requests, complete }: { requests: ApprovalRequest[]; complete: boolean }) => [
    table(
      HEADINGS,
      requests.map((each) => row(caller, each)),
      complete ? "No command waits for approval." : "",
    ),
    !complete && el("p", "problem", "There may be more: a depot did not answer, or has more than one list holds."),
  ];
  const complain = (error: unknown) => [el("p", "problem", describe(error))];
  repeat(
    async () => fill(list, ...(await poll<Parameters<typeof show>[0]>("/v1/approvals").then(show, complain))),
    signal,
  );
  return el("div", "stack", el("div", "title", el("h1", "", "Approvals")), list);
};

function row(
  caller: Caller,
  { agent, effect, host, device, command, deadline, requester, cause, approvers, missing }: ApprovalRequest,
) {
  const place = `${device} at ${host || "any host"}`;
  const approve = () => ({
    question: `Approve this command of ${agent} for ${place}? ${requester ? `${requester} asked for it.` : `It was recorded on ${cause}.`}`,
    fields: [messageView(command)],
    danger: true,
    perform: () => call("POST", "/v1/approvals", { agent, effect }).then(() => done),
  });
  const done = missing > 1 ? `Your approval is noted. The command still needs ${missing - 1} more.` : "Approved";
  const own = [requester, ...approvers].some((name) => person(name) === person(caller.name));
  const button = own
    ? el("button", { type: "button", disabled: true, title: "It needs another person than you" }, "Approve")
    : actionButton(caller, "approve", "Approve", approve, `${effect} ${missing}`);
  return [
    place,
    messageView(command, COMMAND_CHARS),
    agentLink(agent),
    cause,
    clock(deadline),
    approvers.join(", "),
    String(missing),
    button,
  ];
}

/** The cluster decides, and knows more spellings of one name. */
function person(name: string): string {
  return name.toLowerCase().replace(/^(user|client):/, "");
}

/** The ids of the agent's commands that wait for approval, as far as the caller may know. */
export async function awaitingApproval(caller: Caller, { effects }: Agent): Promise<string[]> {
  if (!may(caller, "approve") || effects.every((effect) => effect.attempts > 0)) {
    return [];
  }
  return poll<{ requests: ApprovalRequest[] }>("/v1/approvals").then(
    ({ requests }) => requests.map(({ effect }) => effect),
    () => [],
  );
}
