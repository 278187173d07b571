// Requests to the node that served the page.

const TOKEN = "ringkeep-token";
export const WAIT_MS = 15_000;
export const NO_ANSWER =
  "See that it is running, with `ringkeep status` on its machine, and that this browser can reach it.";

export class NeedsToken extends Error {}
/** The token is valid, and may not see this. */
export class NeedsAnotherToken extends NeedsToken {}
export class NoAnswer extends Error {}
/** The node answered, and the message is its own. */
export class Refused extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** @param {string} token */
export const keepToken = (token) => sessionStorage.setItem(TOKEN, token);
export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** @param {string} path */
export async function request(path, waitMs = WAIT_MS, method = "GET") {
  const response = await fetch(path, {
    method,
    headers: hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {},
    signal: AbortSignal.timeout(waitMs),
  }).catch(() => {
    throw new NoAnswer(`the node did not answer. ${NO_ANSWER}`);
  });
  if (response.status === 401) throw new NeedsToken("a valid token is needed");
  if (response.ok) return response;
  const detail = method === "HEAD" ? "" : (await response.json()).detail;
  if (response.status === 403 && hasToken()) throw new NeedsAnotherToken(detail);
  throw new Refused(detail, response.status);
}

/** @type {(path: string, waitMs?: number) => Promise<any>} */
export const getJson = async (path, waitMs) => (await request(path, waitMs)).json();

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));
