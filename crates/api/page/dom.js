// Builds elements and words. Strings only ever become text nodes or attribute values, never markup.

/** @typedef {Node | string} Child */

/** @type {Record<Phase, {tone: string, words: string}>} */
export const PHASES = {
  settled: { tone: "good", words: "Settled" },
  moving: { tone: "busy", words: "Changing replicas" },
  copying: { tone: "busy", words: "Copying in" },
  handing_over: { tone: "busy", words: "Handing over" },
  founding: { tone: "busy", words: "Waiting for more hosts" },
  no_quorum: { tone: "bad", words: "No quorum" },
};

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const typedIn = (id) => /** @type {HTMLInputElement} */ (byId(id)).value;

/** @type {(tag: string, className: string, ...children: Child[]) => HTMLElement} */
export function html(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => SVGElement} */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Leaves equal content alone, so that a refresh keeps the reader's selection and tooltips.
 * @type {(id: string, ...children: Child[]) => void}
 */
export function show(id, ...children) {
  const target = byId(id);
  const fresh = /** @type {HTMLElement} */ (target.cloneNode());
  fresh.append(...children);
  if (!fresh.isEqualNode(target)) target.replaceChildren(...fresh.childNodes);
}

/**
 * A node's messages put commands between backticks. Any others are part of a name, and stay.
 * @param {string} text
 */
export const withCode = (text) =>
  text.split(/`(ringkeep [^`]*)`/).map((part, at) => (at % 2 ? html("code", "", part) : part));

/** @type {(...children: Child[]) => HTMLElement} */
export const cell = (...children) => html("td", "", ...children);

/** @param {string} text */
export const numberCell = (text) => html("td", "number", text);

/** @param {Phase} phase */
export const phaseBadge = (phase) => html("span", `badge ${PHASES[phase].tone}`, PHASES[phase].words);

/** @param {string} id */
export const shortId = (id) => id.slice(0, 8);

/** @param {Peer} peer */
export const describePeer = (peer) => `${peer.host}, ${shortId(peer.id)} at ${peer.addr}`;

/** @param {string} host */
export function hostColour(host) {
  let hash = 0;
  for (const character of host) hash = (hash * 31 + character.charCodeAt(0)) % 1_000_003;
  // Steps of the golden angle keep host1, host2 and host3 far apart.
  return `oklch(0.7 0.12 ${Math.round((hash * 137.508) % 360)})`;
}

/** @type {(element: HTMLElement, peer: Peer) => HTMLElement} */
export function tinted(element, peer) {
  element.style.setProperty("--host", hostColour(peer.host));
  return Object.assign(element, { title: describePeer(peer) });
}

/** @param {Peer} peer */
export const hostChip = (peer) => tinted(html("span", "host", peer.host), peer);

/** @param {number} value */
export const count = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** @type {(value: number, noun: string) => string} */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} value */
const precise = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

/**
 * In powers of 1,000, as caps are typed.
 * @param {number} bytes
 */
export function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 4);
  return `${precise(Math.round(bytes) / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {number} bytesASecond */
export const megabits = (bytesASecond) => precise(Math.round(bytesASecond / 125) / 1000);

/**
 * A cap that was typed as 256MiB is shown so.
 * @param {number} bytes
 */
export function capSize(bytes) {
  if (bytes % 2 ** 20 !== 0 || bytes % 1e6 === 0) return size(bytes);
  return bytes % 2 ** 30 === 0 ? `${count(bytes / 2 ** 30)} GiB` : `${count(bytes / 2 ** 20)} MiB`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${count(seconds * 1000)} ms`;
  if (seconds < 120) return `${count(seconds)} s`;
  if (seconds < 7200) return `${count(seconds / 60)} min`;
  return seconds < 172_800 ? `${count(seconds / 3600)} h` : `${count(seconds / 86_400)} days`;
}
