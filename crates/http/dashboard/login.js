// Turns a pasted token into a login, which works from no other account. The page asks its node
// every second, and anybody can listen at the node's port once it has stopped.
// docs/http.md describes the proof and the login.

import { Refusal } from "./node.js";

const PREFIX = "stratus-login.";
const PROOF_TIMEOUT_MS = 20_000;
// The node fills this in. A relay that takes its port later gets proofs too, for another account.
const ACCOUNT = "{{account}}";

const bytesOf = (text) => new TextEncoder().encode(text);
const base64 = (bytes) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes)))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

export async function loginFor(secret) {
  if (secret.startsWith(PREFIX) || location.protocol !== "http:") return secret;
  // Over plain HTTP a browser has cryptography only if the URL itself names loopback.
  if (!crypto.subtle) {
    throw new Error("Open this page at 127.0.0.1, or paste the output of `stratus token login`.");
  }
  const hash = await crypto.subtle.digest("SHA-256", bytesOf(secret));
  const key = new DataView(hash).getBigUint64(0);
  const account = await provedAccount(hash, key);
  if (account !== ACCOUNT) {
    throw new Error("This address now leads through another account's program. Open another node.");
  }
  if (account === "-") return secret;
  return `${PREFIX}${key}.${account}.${base64(await masked(bytesOf(secret), hash, account))}`;
}

async function provedAccount(hash, key) {
  const host = location.hostname.endsWith("localhost") ? "127.0.0.1" : location.hostname;
  const [nonce, dialled] = [crypto.randomUUID(), `${host}:${location.port || 80}`];
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const signer = await crypto.subtle.importKey("raw", hash, hmac, false, ["sign"]);
  const sign = async (text) => base64(await crypto.subtle.sign(hmac, signer, bytesOf(text)));
  const signature = await sign(`challenge-${nonce}-${dialled}`);
  const query = new URLSearchParams({ key, nonce, dialled, signature });
  const signal = AbortSignal.timeout(PROOF_TIMEOUT_MS);
  const answer = await fetch(`v1/whoami?${query}`, { signal, cache: "no-store" });
  if (!answer.ok) throw new Refusal((await answer.json()).error);
  const { signed = "", proof } = await answer.json();
  if (proof !== (await sign(signed)) || !signed.startsWith(`${nonce} ${dialled} `)) {
    throw new Error("This address did not prove that it is a node of the token's cluster.");
  }
  return signed.split(" ").at(-1);
}

async function masked(secret, hash, account) {
  const source = await crypto.subtle.importKey("raw", hash, "PBKDF2", false, ["deriveBits"]);
  const how = { name: "PBKDF2", hash: "SHA-256", salt: bytesOf(`login-${account}`), iterations: 1 };
  const mask = new Uint8Array(await crypto.subtle.deriveBits(how, source, secret.length * 8));
  return secret.map((byte, at) => byte ^ mask[at]);
}
