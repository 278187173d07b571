// How many whole copies the node's ranges have. A roster also seats members that are still being filled, or are down.

import { getJson } from "./api.js";
import { counted } from "./dom.js";

const MEMBER_WAIT_MS = 2500;

/**
 * What the members of unsettled ranges last said that they hold. It is null for one that did not answer.
 * @type {Map<string, HeldRange[] | null>}
 */
let held = new Map();

/** @type {(id: string, range: HeldRange) => boolean} */
export const isWithin = (id, { start, end }) =>
  start < end ? start < id && id <= end : start < id || id <= end;

/** @param {HeldRange} range */
const isInDoubt = ({ phase }) => phase !== "settled" && phase !== "handing_over";

/** @param {Status} status */
export async function askMembers(status) {
  const ids = new Set(status.ranges.filter(isInDoubt).flatMap(({ members }) => members.map(({ id }) => id)));
  /** @type {(id: string) => Promise<[string, HeldRange[] | null]>} */
  const ask = (id) =>
    getJson(`/v1/peers/${id}/status`, MEMBER_WAIT_MS).then(
      ({ ranges }) => [id, ranges],
      () => [id, null],
    );
  ids.delete(status.id);
  held = new Map(await Promise.all([...ids].map(ask)));
}

/** @param {HeldRange} range */
export const silentMembers = (range) =>
  range.members.filter(({ id }) => isInDoubt(range) && held.get(id) === null);

/**
 * Whether it has lost a member, and every host that is left has a copy already.
 * @type {(range: HeldRange, hosts: number) => boolean}
 */
export function awaitsHost(range, hosts) {
  const silent = silentMembers(range).length;
  const live = range.members.length - silent;
  return range.phase === "moving" && silent > 0 && live > silent && hosts > 0 && hosts <= live;
}

/** @type {(hosts: number, replicas: number) => string} */
export const tooFewHosts = (hosts, replicas) =>
  hosts > 0 && hosts < replicas
    ? `With ${counted(hosts, "host")}, no range can have its ${replicas} copies. Bring lost nodes back, or add nodes on other hosts.`
    : "";

/** @type {(range: HeldRange, status: Status) => number} */
function wholeCopies(range, status) {
  if (!isInDoubt(range)) return range.members.length;
  const counts = range.members.map(({ id }) => {
    const ranges = id === status.id ? [range] : held.get(id);
    if (ranges === null) return 0;
    const shared = ranges?.filter((its) => isWithin(range.end, its) || isWithin(its.end, range));
    return shared
      ? Number(shared.length > 0 && shared.every(({ phase }) => phase !== "copying"))
      : Number.NaN;
  });
  return counts.reduce((sum, count) => sum + count, 0);
}

/** @param {Status} status */
export function fewestCopies(status) {
  const current = status.ranges.filter(({ phase }) => phase !== "handing_over");
  if (current.length === 0) return "None here";
  const fewest = Math.min(...current.map((range) => wholeCopies(range, status)));
  return Number.isNaN(fewest) ? "Counting…" : `${fewest} of ${status.replicas}`;
}

/** @param {Status} status */
export const hasNoCopyToSpare = (status) =>
  status.ranges.some((range) => {
    const [copies, seats] = [wholeCopies(range, status), range.members.length];
    return copies < seats && copies - 1 <= seats / 2;
  });
