import type { Caller, Right } from "./model";

/** Whether it has that right anywhere. The cluster checks a grant's limits. */
export function may({ rights, grants }: Caller, right: Right): boolean {
  return rights.includes(right) || grants.some((grant) => grant.right === right);
}

/** The limits of each of its grants of that right, or none if it has the right everywhere. */
export function limits({ rights, grants }: Caller, right: Right): { region: string; prefix: string }[] {
  const own = grants.filter((grant) => grant.right === right);
  return rights.includes(right) || own.some(({ region, prefix }) => !region && !prefix) ? [] : own;
}
