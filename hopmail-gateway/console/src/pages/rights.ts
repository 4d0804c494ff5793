import { actionButton, field } from "../actions";
import { describe, poll } from "../api";
import { el, empty, fill, table } from "../dom";
import { repeat } from "../feed";
import type { Caller, Grant } from "../model";
import { orderer } from "../orders";
import type { Page } from "../page";

const PATH = "/v1/rights";

/** Who has been granted what. */
export const rightsPage: Page = ({ caller, signal }) => {
  const list = el("div", "card");
  const show = ({ grants, limitedTypes }: { grants: Grant[]; limitedTypes: string[] }) => [
    table(
      ["Holder", "Right", "Region", "Agents", ""],
      grants.map((each) => [each.holder, each.right, each.region || "any", `${each.prefix}*`, remove(caller, each)]),
      "Nothing is granted, so each client has only its certificate’s role.",
    ),
    ...limitedTypes
      .filter((type) => !grants.some(({ holder }) => holder === `type:${type}`))
      .map((type) => empty(`Agents of the type ${type} may command nowhere.`)),
  ];
  const complain = (error: unknown) => [el("p", "problem", describe(error))];
  repeat(async () => fill(list, ...(await poll<Parameters<typeof show>[0]>(PATH).then(show, complain))), signal, 2000);
  return el("div", "stack", el("div", "title", el("h1", "", "Rights"), el("div", "buttons", grant(caller))), list);
};

function body(holder: string, rights: string[], region: string, prefix: string): object {
  return { holder, rights, region: region || undefined, prefix: prefix || undefined };
}

function grant(caller: Caller): HTMLElement {
  return actionButton(caller, "administer", "Grant", (order = orderer(PATH)) => {
    const input = (placeholder: string, required = false) =>
      el("input", { placeholder, required, autocomplete: "off" });
    const inputs = {
      Holder: input("group:control-room", true),
      Rights: input("read, operate, hold", true),
      Region: input("any"),
      Prefix: input("any"),
    };
    return {
      question:
        "Give rights to client:NAME, user:NAME or group:NAME. Or let type:NAME command, and only where it is granted.",
      fields: Object.entries(inputs).map(([text, each]) => field(text, each)),
      perform: async () => {
        const rights = inputs.Rights.value.split(/[\s,]+/).filter(Boolean);
        await order(
          `${PATH}/grant`,
          body(inputs.Holder.value.trim(), rights, inputs.Region.value.trim(), inputs.Prefix.value.trim()),
        );
        return "Granted";
      },
    };
  });
}

function remove(caller: Caller, each: Grant): HTMLElement {
  const { holder, right, region, prefix } = each;
  return actionButton(
    caller,
    "administer",
    "Remove",
    (order = orderer(PATH)) => ({
      question: `Take this grant of ${right} from ${holder}?`,
      danger: true,
      perform: () => order(`${PATH}/remove`, body(holder, [right], region, prefix)).then(() => "Removed"),
    }),
    JSON.stringify(each),
  );
}
