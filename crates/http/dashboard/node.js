// Asks the node that served this page. The token lasts as long as the tab, and is never in a URL.

const TOKEN = "stratus-secret";
const REQUEST_TIMEOUT_MS = 20_000;

/** Whether `stratus dashboard` serves this page. It adds the token, so the page needs none. */
export const isRelayed = location.pathname.startsWith("/relay/");

export class Refusal extends Error {
  constructor({ kind, message }) {
    super(message);
    this.kind = kind;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (secret) => sessionStorage.setItem(TOKEN, secret),
  forget: () => sessionStorage.removeItem(TOKEN),
};

export async function ask(path, { method = "GET", body, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  if (/[^ -~]/.test(token.get())) {
    const message = "That is no token: it has a character that no token has.";
    throw new Refusal({ kind: "unauthenticated", message });
  }
  const headers = { Authorization: `Bearer ${token.get()}` };
  const signal = AbortSignal.timeout(timeoutMs);
  const answer = await fetch(`v1/${path}`, { method, body, headers, signal, cache: "no-store" });
  if (!answer.ok) throw new Refusal((await answer.json()).error);
  return answer;
}

export const json = async (path, options) => (await ask(path, options)).json();
