import { actionButton } from "../actions";
import { STATUS_PATH } from "../api";
import { type Child, el } from "../dom";
import type { Caller, Status } from "../model";
import { orderer } from "../orders";

/** A running canary deploy, and the orders that end it. */
export function canaryLines(caller: Caller, { bundle, canary }: Status): Child[] {
  if (!canary) {
    return [];
  }
  const { id, version, share } = canary;
  const ending = (verb: string, kept: number) => () => {
    const order = orderer(STATUS_PATH);
    return {
      question: `End the canary now, so that every agent runs bundle ${kept}.`,
      perform: async () => {
        await order(`/v1/canaries/${id}/${verb}`, {});
        return `Bundle ${kept} is active`;
      },
    };
  };
  return [
    el("p", "", `A canary runs bundle ${version} on ${share}% of the agents. It widens or withdraws by itself.`),
    el(
      "div",
      "buttons",
      actionButton(caller, "deploy", "Withdraw canary", ending("withdraw", bundle), String(id)),
      actionButton(caller, "deploy", "Promote canary", ending("promote", version), String(id)),
    ),
  ];
}
