import type { Caller, Right } from "./model";

/** Whether it has that right anywhere. The cluster checks a grant's limits. */
export function may({ rights, grants }: Caller, right: Right): boolean {
  return rights.includes(right) || grants.some((grant) => grant.right === right);
}

export type Filters = Record<string, string>;

/** Those filters, narrowed to each grant of that right that they meet. If they meet none, the cluster says so. */
export function narrowed(caller: Caller, right: Right, filters: Filters): Filters[] {
  const { prefix = "", region = "" } = filters;
  const parts = limits(caller, right)
    .filter((grant) => grant.prefix.startsWith(prefix) || prefix.startsWith(grant.prefix))
    .filter((grant) => !grant.region || !region || grant.region === region)
    .map((grant) => ({
      ...filters,
      prefix: grant.prefix.length > prefix.length ? grant.prefix : prefix,
      region: region || grant.region,
    }));
  return parts.length ? parts : [filters];
}

/** The limits of each of its grants of that right, or none if it has the right everywhere. */
export function limits({ rights, grants }: Caller, right: Right): { region: string; prefix: string }[] {
  const own = grants.filter((grant) => grant.right === right);
  return rights.includes(right) || own.some(({ region, prefix }) => !region && !prefix) ? [] : own;
}
