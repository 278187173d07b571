// What the page asks of the ring only when told to: a key's trace, and the check.

import { getJson } from "./api.js";
import {
  cell,
  count,
  counted,
  duration,
  hostChip,
  html,
  numberCell,
  phaseBadge,
  shortId,
  show,
} from "./dom.js";

const FINDINGS_SHOWN = 20;
const CHECK_WAIT_MS = 300_000;

/** @type {(path: string) => Promise<[Located, string]>} */
async function timedLookup(path) {
  const began = performance.now();
  const located = await getJson(path);
  return [located, `${counted(located.hops, "hop")} (${duration((performance.now() - began) / 1000)})`];
}

/** @type {(id: string, range: HeldRange) => boolean} */
const isWithin = (id, { start, end }) => (start < end ? start < id && id <= end : start < id || id <= end);

/** @type {(peer: Peer, located: Located) => Promise<HTMLElement>} */
async function replicaRow(peer, { key_id, owner }) {
  /** @type {Status | undefined} */
  const status = await getJson(`/v1/peers/${peer.id}/status`).catch(() => undefined);
  const range = status?.ranges.find((held) => isWithin(key_id, held));
  return html(
    "tr",
    "",
    cell(hostChip(peer), html("span", "mark", peer.id === owner.id ? "owner" : "")),
    cell(html("code", "", shortId(peer.id))),
    cell(range ? phaseBadge(range.phase) : html("span", "badge bad", status ? "No copy yet" : "No answer")),
    numberCell(range ? counted(range.keys, "record") : ""),
    html("td", "number", html("code", "faint", range ? `digest ${shortId(range.digest)}` : "")),
  );
}

/** @param {string} key */
export async function trace(key) {
  if (key === "." || key === "..")
    throw new Error("a browser can't put this key in a path; use `ringkeep locate`");
  const path = `/v1/locate/${encodeURIComponent(key)}`;
  const [[located, direct], [, byFingers]] = await Promise.all(
    [path, `${path}?route=fingers`].map(timedLookup),
  );
  const rows = await Promise.all(located.replicas.map((peer) => replicaRow(peer, located)));
  show(
    "traced",
    html("p", "", html("bdi", "mark", key), " has the ID ", html("code", "", located.key_id), "."),
    html("p", "note", `Its owner was found in ${direct}, and by fingers alone in ${byFingers}.`),
    html("table", "", html("tbody", "", ...rows)),
  );
  return located;
}

export async function check() {
  /** @type {Check} */
  const found = await getJson("/v1/check", CHECK_WAIT_MS);
  const shown = found.problems.slice(0, FINDINGS_SHOWN);
  const more = found.problem_count - shown.length;
  show(
    "checked",
    html(
      "span",
      `badge ${found.ok ? "good" : "bad"}`,
      found.ok ? "In step" : counted(found.problem_count, "problem"),
    ),
    ` At ${new Date().toLocaleTimeString()}, ${count(found.healthy_ranges)} of ${counted(found.nodes, "range")} were sound,`,
    ` with ${counted(found.keys, "record")} on ${counted(found.hosts, "host")}.`,
    ...shown.map(({ detail }) => html("p", "", detail)),
    ...(more > 0 ? [html("p", "note", `And ${count(more)} more; run \`ringkeep check\`.`)] : []),
  );
  return found.problems;
}
