// The publishers' HTTP interface. Every request that the page makes starts here or in stream.js.

import { expandFollowers } from "./lean.js";
import { RiskApi } from "./risk-api.js";

/** @import { Cluster, Followers, Gap, GroupDetail, GroupEvent, Instrument } from "./types.js" */
/** @import { Company, ListView, Spells } from "./types.js" */
/** @import { Definition } from "../model/list-views.js" */
/** @import { Range, Related, Result, SizesAt, Subject } from "./types.js" */

/** @typedef {Record<string, string | number | string[]>} Query */
/** @typedef {{method: string, headers?: Record<string, string>, body?: string}} Change */

const PATIENCE_MS = 10_000;
/** A publisher that takes this long may be paused, so the next is asked too. It doubles each time. */
const HEDGE_MS = 500;
/** How often a change is sent again because another request came before it. */
const MAX_RACES = 200;

const FORBIDDEN = 403;
export const [SIGNED_OUT, NOT_FOUND, OTHER_CLUSTER, CHANGED] = [401, 404, 409, 412];

/** A publisher's answer that is not the one wanted. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {{reason?: string, cause?: string}} body
   */
  constructor(status, { reason = `status ${status}`, cause = "" }) {
    super(reason);
    this.status = status;
    /** What a program can act on, such as "deleted". */
    this.code = cause;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
 * @returns {error is Refusal}
 */
export function isRefusal(error, status) {
  return error instanceof Refusal && error.status === status;
}

/** @param {unknown} error */
export function reasonOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * The address that served the page comes first: it is known to work, even through a tunnel.
 * @param {Cluster} cluster
 */
export function originsOf(cluster) {
  return [home(), ...cluster.publishers.filter((other) => other !== cluster.publisher)];
}

/** The page's own address, which behind a proxy may have a path. */
const home = () => new URL(".", location.href).href.slice(0, -1);

/** @param {Cluster} cluster What shows the publishers that this page is theirs. */
export const secretOf = (cluster) => cluster.ticket ?? cluster.pass ?? null;

/**
 * Trades a token for a cookie.
 * @param {string} token
 * @returns {Promise<string | null>} A ticket, for a browser that refuses the cookie. Null if the
 *   token is wrong.
 */
export async function signIn(token) {
  // A header holds bytes, one for each character.
  const headers = bearing(String.fromCharCode(...new TextEncoder().encode(token.trim())));
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const session = await fetch("v1/session", { method: "POST", headers, signal });
  if (session.status === 401 || session.status === 403) return null;
  if (!session.ok) throw new Refusal(session.status, {});
  const response = await fetch("v1/cluster", { headers, signal });
  if (!response.ok) throw new Refusal(response.status, {});
  return (await response.json()).ticket ?? "";
}

/** @returns {Promise<{sign_on: boolean, revoked: boolean} | null>} Null if there is no answer. */
export function askSession() {
  return fetch("v1/session", { signal: AbortSignal.timeout(PATIENCE_MS) })
    .then((response) => response.json())
    .catch(() => null);
}

/**
 * Resolves once the page can be loaded anew.
 * @param {string | null} [signedOut] The ticket of a sign-out, whose cookie only the page's own
 *   publisher can remove.
 */
export async function reachHome(signedOut) {
  const request = signedOut ? { method: "DELETE", headers: bearing(signedOut) } : {};
  for (;;) {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const url = signedOut ? "v1/session" : ".";
    const response = await fetch(url, { ...request, signal }).catch(() => null);
    if (response && response.status < 500) return;
    await new Promise((resolve) => setTimeout(resolve, HEDGE_MS));
  }
}

/**
 * @param {string | null | undefined} secret
 * @returns {Record<string, string>}
 */
function bearing(secret) {
  return secret ? { Authorization: `Bearer ${secret}` } : {};
}

/**
 * Talks to one cluster: the first that answers. It asks the publisher that answered last, and the
 * others too if that one fails or is slow.
 */
export class Api {
  /** @type {string | null} What it shows to the publishers, if they ask for one. */
  ticket = null;
  /** @type {RiskApi} */
  risk = new RiskApi(this);
  #origins = [home()];
  #current = home();
  /** @type {Cluster | undefined} */
  #cluster;
  #shutOut;

  /** @param {(status: number) => void} shutOut Told when the token or the cluster has changed. */
  constructor(shutOut) {
    this.#shutOut = shutOut;
  }

  /** @returns {Promise<Cluster>} */
  async cluster() {
    /** @type {Cluster} */
    const cluster = await this.json("/v1/cluster");
    if (!this.#cluster) this.#origins = originsOf(cluster);
    this.ticket = secretOf(cluster) ?? (cluster.user ? null : this.ticket);
    return (this.#cluster = cluster);
  }

  /**
   * @returns {Promise<{ended: boolean, revoked?: boolean, name: string | null}>} Whether the session
   *   has been ended, whether by a revocation, and who is signed in now.
   */
  session() {
    return this.json("/v1/session").catch((error) => {
      // A page behind a proxy is a stranger to the other publishers once its ticket has run out.
      if (!isRefusal(error, FORBIDDEN)) throw error;
      return { ended: false, name: null };
    });
  }

  async signOut() {
    await this.#request("/v1/session", {}, { method: "DELETE" }, true);
  }

  /** @returns {Promise<Instrument[]>} */
  async instruments() {
    return (await this.json("/v1/instruments")).instruments;
  }

  /**
   * @param {string} text A list as people paste or save it.
   * @param {string} column A table's heading or a number from 1, or "".
   * @returns {Promise<string[]>}
   */
  async readList(text, column = "") {
    if (!text.trim()) return [];
    const question = { method: "POST", body: JSON.stringify({ text, ...(column && { column }) }) };
    const answer = await this.#request("/v1/symbol-list", {}, question, true);
    return JSON.parse(await answer.text()).symbols;
  }

  /** @returns {Promise<string[]>} */
  async symbols() {
    return (await this.json("/v1/symbols")).symbols;
  }

  /**
   * @param {string} view
   * @returns {Promise<Range>}
   */
  range(view) {
    return this.json("/v1/range", { view, groups_first: "true" });
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {"earlier" | "later"} [side] Where to look if that version has no result.
   * @returns {Promise<{result?: Result, cause?: string}>} The result, or why there is none.
   */
  async result(view, version, side) {
    const query = { view, groups_first: "true", ...(side && { [`or_${side}`]: "true" }) };
    try {
      return { result: { ...(await this.json(`/v1/results/${version}`, query)), view } };
    } catch (error) {
      if (isRefusal(error, NOT_FOUND)) return { cause: error.code };
      throw error;
    }
  }

  /**
   * @param {string} view
   * @param {number} version
   */
  csv(view, version) {
    return this.table(`/v1/results/${version}`, { view, groups_first: "true" });
  }

  /** @type {(path: string, query: Query) => Promise<Blob>} */
  table(path, query) {
    return this.#request(path, { ...query, format: "csv" });
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {number} id
   * @param {number} limit
   * @param {string} include A member that must be shown, or "".
   * @param {number[]} keep The places among the members of others that must.
   * @returns {Promise<GroupDetail>}
   */
  group(view, version, id, limit, include, keep = []) {
    return this.json(`/v1/results/${version}/groups/${id}`, {
      view,
      limit,
      ...(include && { include }),
      ...(keep.length > 0 && { keep: keep.join() }),
    });
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {{version: number, groups: Followers[]}} [base] An earlier answer, which saves bytes.
   * @returns {Promise<Followers[]>}
   */
  async followers(view, version, base) {
    const query = { view, ...(base && { base: base.version }) };
    const { groups } = await this.json(`/v1/results/${version}/followers`, query);
    return expandFollowers(groups, base?.groups ?? []);
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {Subject} subject
   * @param {number} limit
   * @returns {Promise<Related>}
   */
  related(view, version, subject, limit) {
    return this.json("/v1/related", { view, version, ...subject, limit });
  }

  /**
   * @param {string} view
   * @param {number} to
   * @returns {Promise<SizesAt[]>} The 300 steps up to that version.
   */
  async sizes(view, to) {
    return (await this.json("/v1/sizes", { view, to })).sizes;
  }

  /**
   * @param {string} view
   * @param {number} from
   * @param {number} to
   * @returns {Promise<{events: GroupEvent[], gaps: Gap[]}>}
   */
  events(view, from, to) {
    return this.json("/v1/events", { view, from, to });
  }

  /**
   * The last spell in which most of the symbols shared a group. It looks for a few seconds.
   * @param {string} view
   * @param {Company} company
   * @returns {Promise<Spells>}
   */
  async lastSpell(view, { symbols, to }, pages = 4) {
    const query = { view, symbol: symbols, at_least: Math.floor(symbols.length / 2) + 1, to };
    const page = await this.json("/v1/groups", { ...query, limit: 1 });
    if (page.spells.length > 0 || page.earlier === null || pages === 1) return page;
    return this.lastSpell(view, { symbols, to: page.earlier }, pages - 1);
  }

  /**
   * @param {string} view
   * @returns {Promise<{members: string[]}[]>}
   */
  async preview(view) {
    return (await this.json("/v1/preview", { view })).groups;
  }

  /**
   * @param {string} search
   * @param {boolean} mine
   * @param {number} limit
   * @returns {Promise<{views: ListView[], total: number}>}
   */
  views(search, mine, limit) {
    return this.json("/v1/views", { ...(search && { search }), mine: String(mine), limit });
  }

  /**
   * @param {string} id
   * @returns {Promise<ListView>}
   */
  view(id) {
    return this.json(pathOfView(id));
  }

  /**
   * @param {string} name
   * @param {Definition} definition
   * @param {number} [revision] The one to replace. Without it, the view must be new.
   * @returns {Promise<ListView>}
   */
  putView(name, definition, revision) {
    return this.put(pathOfView(name), definition, revision);
  }

  /** @param {string} id */
  dropView(id) {
    return this.drop(pathOfView(id));
  }

  /**
   * @param {string} path
   * @param {object} body
   * @param {number} [revision] The one to replace. Without it, there must be none.
   */
  async put(path, body, revision) {
    /** @type {Record<string, string>} */
    const headers = revision ? { "If-Match": `"${revision}"` } : { "If-None-Match": "*" };
    const change = { method: "PUT", headers, body: JSON.stringify(body) };
    return JSON.parse(await (await this.#change(path, change)).text());
  }

  /** @type {(path: string, query: Query, body: object) => Promise<void>} */
  async patch(path, query, body) {
    await this.#change(path, { method: "PATCH", body: JSON.stringify(body) }, query);
  }

  /** @type {(path: string, body: object) => Promise<void>} Whatever is there, or has been traded. */
  async replace(path, body) {
    await this.#change(path, { method: "PUT", body: JSON.stringify(body) });
  }

  /** @type {(path: string) => Promise<void>} */
  async drop(path) {
    await this.#change(path, { method: "DELETE" });
  }

  /**
   * @param {string} path
   * @param {Change} change It is void if it arrives after a later request for the same thing.
   * @param {Query} query
   */
  async #change(path, change, query = {}) {
    for (let races = 0; ; races += 1) {
      const { revision } = await this.json("/v1/views", { limit: 1 });
      const headers = { ...change.headers, "Seen-Revision": String(revision) };
      try {
        return await this.#request(path, query, { ...change, headers });
      } catch (error) {
        const isOvertaken = error instanceof Refusal && error.code === "overtaken";
        if (!isOvertaken || races === MAX_RACES) throw error;
      }
    }
  }

  /**
   * @param {string} path
   * @param {Query} query
   */
  async json(path, query = {}) {
    return JSON.parse(await (await this.#request(path, query)).text());
  }

  /**
   * @param {string} path
   * @param {Query} query
   * @param {Change} [change] It is safe to repeat.
   * @param {boolean} isHedged Otherwise it goes to one publisher at a time.
   * @returns {Promise<Blob>}
   */
  #request(path, query, change, isHedged = !change) {
    const waiting = [...new Set([this.#current, ...this.#origins])];
    const done = new AbortController();
    let [asking, hedgeMs] = [0, HEDGE_MS];
    /** @type {Error} */
    let failure = new Error("no publisher answers");
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let timer;
    /** @type {Promise<Blob>} */
    const answer = new Promise((resolve, reject) => {
      const askNext = async () => {
        clearTimeout(timer);
        const origin = waiting.shift();
        if (!origin) return;
        if (isHedged) timer = setTimeout(askNext, hedgeMs);
        [asking, hedgeMs] = [asking + 1, 2 * hedgeMs];
        const outcome = await this.#ask(new URL(origin + path), query, done.signal, change);
        asking -= 1;
        if (done.signal.aborted) return;
        if (outcome instanceof Blob) {
          this.#current = origin;
          return resolve(outcome);
        }
        if (outcome && outcome.status < 500 && !shutsOut(outcome)) return reject(outcome);
        // Another publisher's address may have passed to another cluster while ours lives on.
        if (outcome && (origin === home() || !shutsOut(failure))) failure = outcome;
        if (waiting.length > 0) return askNext();
        if (asking > 0) return;
        if (shutsOut(failure)) this.#shutOut(/** @type {Refusal} */ (failure).status);
        reject(failure);
      };
      askNext();
    });
    return answer.finally(() => {
      clearTimeout(timer);
      done.abort();
    });
  }

  /**
   * @param {URL} url
   * @param {Query} query
   * @param {AbortSignal} done
   * @param {Change} [change]
   * @returns {Promise<Blob | Refusal | null>} Null if there is no answer.
   */
  async #ask(url, query, done, change) {
    const id = this.#cluster?.id;
    for (const [name, values] of Object.entries(query)) {
      for (const value of [values].flat()) url.searchParams.append(name, String(value));
    }
    if (id) url.searchParams.set("cluster", id);
    try {
      const response = await fetch(url, {
        ...change,
        headers: { ...bearing(this.ticket), ...change?.headers },
        signal: AbortSignal.any([done, AbortSignal.timeout(PATIENCE_MS)]),
      });
      if (response.ok) return await response.blob();
      return new Refusal(response.status, await response.json().catch(() => ({})));
    } catch {
      return null;
    }
  }
}

/** @param {Error} error */
function shutsOut(error) {
  return (
    isRefusal(error, SIGNED_OUT) || (error instanceof Refusal && error.code === "other cluster")
  );
}

/** @param {string} id */
const pathOfView = (id) => `/v1/views/${encodeURIComponent(id)}`;
