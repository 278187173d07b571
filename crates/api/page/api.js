// Requests to the node that served the page.

const TOKEN = "ringkeep-token";
export const WAIT_MS = 15_000;

export class NeedsToken extends Error {}
export class NotFound extends Error {}
/** The node answered, and the message is its own. */
export class Refused extends Error {}

/** @param {string} token */
export const keepToken = (token) => sessionStorage.setItem(TOKEN, token);
export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** @param {string} path */
export async function request(path, waitMs = WAIT_MS, method = "GET") {
  const response = await fetch(path, {
    method,
    headers: hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {},
    signal: AbortSignal.timeout(waitMs),
  });
  if (response.status === 401) throw new NeedsToken("a valid token is needed");
  if (response.ok) return response;
  const detail = method === "HEAD" ? "" : (await response.json()).detail;
  throw new (response.status === 404 ? NotFound : Refused)(detail);
}

/** @type {(path: string, waitMs?: number) => Promise<any>} */
export const getJson = async (path, waitMs) => (await request(path, waitMs)).json();

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));
