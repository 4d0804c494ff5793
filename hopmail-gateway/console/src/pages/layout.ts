import { actionButton, field } from "../actions";
import { STATUS_PATH } from "../api";
import { type Child, el } from "../dom";
import { counted } from "../format";
import type { Caller, Status } from "../model";
import { orderer } from "../orders";

/** The groups' size and quorums, what they cannot survive, and the orders that change them. */
export function layoutLines(caller: Caller, { layout, regions }: Status): Child[] {
  const { trial, groupSize, near, groupsMoving, cannotSurvive } = layout;
  const quorums = near.length
    ? `Depots have near quorums in ${near.join(", ")}.`
    : "Quorums are spread over the regions.";
  const names = regions.map((region) => region.name);
  return [
    el("p", "", `Groups have ${groupSize} members. `, trial ? "This is a trial, all on one machine." : quorums),
    groupsMoving > 0 && el("p", "", `${counted(groupsMoving, "group")} on the move.`),
    cannotSurvive.length > 0 && el("p", "muted", `It cannot survive: ${cannotSurvive.join("; ")}.`),
    el(
      "div",
      "buttons",
      actionButton(caller, "administer", "Set group size", () => resizing(groupSize), String(groupSize)),
      !trial && actionButton(caller, "administer", "Set quorum", () => choosingQuorum(names), names.join()),
    ),
  ];
}

function choice(values: string[], chosen?: string): HTMLSelectElement {
  return el(
    "select",
    "",
    ...values.map((value) => el("option", { value, selected: value === chosen }, value || "all that can")),
  );
}

function resizing(now: number) {
  const order = orderer(STATUS_PATH);
  const size = choice(["3", "4", "5", "6"], String(now));
  return {
    question:
      "Change how many members every group has. With 4 or 6, a power cut ends by itself even if one server never returns.",
    fields: [field("Members", size)],
    perform: async () => {
      await order("/v1/group-size", { size: Number(size.value) });
      return `Groups are moving to ${size.value} members`;
    },
  };
}

function choosingQuorum(regions: string[]) {
  const order = orderer(STATUS_PATH);
  const [kind, region] = [choice(["spread", "near"]), choice(["", ...regions])];
  return {
    question:
      "A near quorum keeps each depot's majority in its own region. It commits sooner, but stalls while that region is lost. If the region's disks are lost, so is mail that was acknowledged there.",
    fields: [field("Quorum", kind), field("Region", region)],
    perform: async () => {
      const regions = region.value && { regions: [region.value] };
      await order("/v1/quorum", { kind: kind.value, acceptLoss: true, ...regions });
      return `Groups are moving to ${kind.value} quorums`;
    },
  };
}
