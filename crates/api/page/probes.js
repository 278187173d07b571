// What the page asks of the ring only when told to: a key's trace, the check and the summary.

import { getJson, Refused, reason, request } from "./api.js";
import { awaitsHost, isWithin, tooFewHosts } from "./copies.js";
import {
  cell,
  count,
  counted,
  hostChip,
  html,
  numberCell,
  phaseBadge,
  shortId,
  show,
  size,
  withCode,
} from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */

const FINDINGS_SHOWN = 20;
const CHECK_WAIT_MS = 300_000;
const REPLICA_WAIT_MS = 2500;
/**
 * The refusals that are answers.
 * @type {Record<number, string>}
 */
const PRESENCES = { 404: "It has no record.", 409: "It has a record, which is a set." };

/** @param {unknown} error */
export const failureNote = (error) => html("p", "bad", ...withCode(`That failed: ${reason(error)}`));

/** @typedef {{peer: Peer, status?: Status, range?: HeldRange}} Replica */

/** @type {(peer: Peer, located: Located) => Promise<Replica>} */
async function askReplica(peer, { key_id }) {
  /** @type {Status | undefined} */
  const status = await getJson(`/v1/peers/${peer.id}/status`, REPLICA_WAIT_MS).catch(() => undefined);
  return { peer, status, range: status?.ranges.find((held) => isWithin(key_id, held)) };
}

/** @type {(replica: Replica, located: Located) => HTMLElement} */
function replicaRow({ peer, status, range }, { owner, replicas }) {
  const phase = range && (awaitsHost(range, replicas.length) ? "founding" : range.phase);
  return html(
    "tr",
    "",
    cell(hostChip(peer), html("span", "mark", peer.id === owner.id ? "owner" : "")),
    cell(html("code", "", shortId(peer.id))),
    cell(phase ? phaseBadge(phase) : html("span", "badge bad", status ? "No copy yet" : "No answer")),
    numberCell(range ? counted(range.keys, "record") : ""),
    html("td", "number", html("code", "faint", range ? `digest ${shortId(range.digest)}` : "")),
  );
}

let lastRead = { state: "", words: "" };

/**
 * A read counts as a client's, so the key is read again only when its replicas have changed.
 * @type {(path: string, replicas: Replica[]) => Promise<string>}
 */
async function presence(path, replicas) {
  const state = JSON.stringify([path, replicas.map(({ range }) => [range?.phase, range?.digest])]);
  if (state === lastRead.state) return lastRead.words;
  const words = await request(`/v1/keys/${path}`, REPLICA_WAIT_MS, "HEAD").then(
    () => "It has a record.",
    (error) => (error instanceof Refused && PRESENCES[error.status]) || "",
  );
  lastRead = { state: words && state, words };
  return words || "It can't be read now.";
}

/** @type {(key: string) => Promise<{located?: Located, parts: Child[]}>} */
export async function trace(key) {
  const path = encodeURIComponent(key);
  try {
    if (key === "." || key === "..")
      throw new Error("a browser can't put this key in a path; use `ringkeep locate`");
    /** @type {Located[]} */
    const [located, byFingers] = await Promise.all(
      ["", "?route=fingers"].map((query) => getJson(`/v1/locate/${path}${query}`, 2 * REPLICA_WAIT_MS)),
    );
    /** @param {Peer[]} peers */
    const ask = (peers) => Promise.all(peers.map((peer) => askReplica(peer, located)));
    const due = await ask(located.replicas);
    // The ring no longer calls for a dead member, but the range may be waiting for it.
    const seated = new Map(due.flatMap(({ range }) => range?.members ?? []).map((peer) => [peer.id, peer]));
    for (const { id } of located.replicas) seated.delete(id);
    const replicas = [...due, ...(await ask([...seated.values()]))];
    const [held, rows] = [await presence(path, replicas), replicas.map((it) => replicaRow(it, located))];
    const hops = `${counted(located.hops, "hop")}, and by fingers alone in ${counted(byFingers.hops, "hop")}`;
    const parts = [
      html("p", "", html("bdi", "mark", key), " has the ID ", html("code", "", located.key_id), `. ${held}`),
      html("p", "note", `Its owner was found in ${hops}.`),
      html("table", "", html("tbody", "", ...rows)),
    ];
    return { located, parts };
  } catch (error) {
    return { parts: [failureNote(error)] };
  }
}

export async function check() {
  /** @type {Check} */
  const found = await getJson("/v1/check", CHECK_WAIT_MS);
  const shown = found.problems.slice(0, FINDINGS_SHOWN);
  const more = found.problem_count - shown.length;
  const silent = found.unreachable.slice(0, FINDINGS_SHOWN).map(hostChip);
  const andMore = found.unreachable.length > silent.length ? " and more" : "";
  show(
    "checked",
    html(
      "span",
      `badge ${found.ok ? "good" : "bad"}`,
      found.ok ? "In step" : counted(found.problem_count, "problem"),
    ),
    ` ${counted(found.nodes, "node")} on ${counted(found.hosts, "host")} answered,`,
    ` with ${counted(found.healthy_ranges, "sound range")} and ${found.totals_are_partial ? "at least " : ""}${counted(found.keys, "record")}.`,
    ...(silent.length > 0 && !found.ok ? [html("p", "bad", "No answer from ", ...silent, andMore)] : []),
    ...shown.map(({ detail }) => html("p", "", ...withCode(detail))),
    ...(more > 0 ? [html("p", "note", ...withCode(`And ${count(more)} more; run \`ringkeep check\`.`))] : []),
  );
  return found.problems;
}

/** @param {Record<string, number>} counts */
const tally = (counts) =>
  Object.entries(counts)
    .map(([name, nodes]) => `${name} (${count(nodes)})`)
    .join(", ");

/** @param {Writer[]} writers */
const named = (writers) =>
  writers
    .slice(0, 3)
    .map(
      ({ node, invitation, puts, deletes }) =>
        `${node.host || "gateway"} ${shortId(node.id)}${invitation ? `, invitation ${invitation}` : ""}: ${counted(puts, "put")}, ${counted(deletes, "delete")}`,
    )
    .join("; ");

export async function sumUp() {
  /** @type {Ring} */
  const ring = await getJson("/v1/ring", CHECK_WAIT_MS);
  const short = ring.hosts < ring.replicas ? "All" : count(ring.ranges_short_of_copies);
  const facts = {
    Nodes: `${count(ring.nodes)} answered, ${count(ring.unreachable_nodes)} did not, ${count(ring.full_nodes)} full`,
    "Called through relays": counted(ring.hidden_nodes, "node"),
    "Lost in the last hour": counted(ring.lost_nodes, "node"),
    Versions: tally(ring.versions),
    Zones: tally(ring.zones),
    Space: `${size(ring.disk_used_bytes)} used, ${size(ring.disk_room_bytes)} to spare`,
    Ranges: `${short} short of copies, ${count(ring.ranges_at_risk)} one loss from stopping, ${count(ring.ranges_without_quorum)} with no quorum`,
    Copies: tooFewHosts(ring.hosts, ring.replicas),
    "A second": `${count(ring.gets_per_second)} gets, ${count(ring.writes_per_second)} writes, ${count(ring.failures_per_second)} failures`,
    "Writing most": named(ring.top_writers),
    "Deleting most": named(ring.top_deleters),
    "Need a person": counted(ring.nodes_needing_attention, "node"),
  };
  const known = Object.entries(facts).filter(([, words]) => words);
  const rows = known.map(([name, words]) => html("tr", "", html("th", "", name), cell(words)));
  const attention = ring.attention.slice(0, FINDINGS_SHOWN);
  show(
    "summed",
    html("table", "", html("tbody", "", ...rows)),
    ...attention.map(({ node, problems }) => html("p", "", hostChip(node), ...withCode(problems.join(" ")))),
  );
}
