// The publishers' HTTP interface. Every request that the page makes starts here or in stream.js.

/** @import { Cluster, GroupDetail, GroupEvent, Instrument, Result, SizesAt } from "./types.js" */

const PATIENCE_MS = 10_000;

/** A publisher's answer that another would give too. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} reason
   */
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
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
  return [location.origin, ...cluster.publishers.filter((other) => other !== cluster.publisher)];
}

/**
 * Trades the view token for a cookie.
 * @param {string} token
 * @returns {Promise<boolean>} Whether the token was right.
 */
export async function signIn(token) {
  const headers = { Authorization: `Bearer ${encodeURI(token.trim())}` };
  return (await fetch("/v1/session", { method: "POST", headers })).ok;
}

/** Asks the publisher that answered last, and the others in turn if it fails. */
export class Api {
  #origins = [location.origin];
  #current = 0;
  /** @type {string | null} */
  #ticket = null;

  /** @returns {Promise<Cluster>} */
  async cluster() {
    /** @type {Cluster} */
    const cluster = await this.#json("/v1/cluster");
    if (this.#origins.length === 1) this.#origins = originsOf(cluster);
    this.#ticket = cluster.ticket;
    return cluster;
  }

  /** @returns {Promise<Instrument[]>} */
  async instruments() {
    return (await this.#json("/v1/instruments")).instruments;
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {"earlier" | "later"} side Where to look if that version has no result.
   * @returns {Promise<Result | null>} Null if there is none on that side.
   */
  async result(view, version, side) {
    try {
      return await this.#json(`/v1/results/${version}`, { view, [`or_${side}`]: "true" });
    } catch (error) {
      if (isRefusal(error, 404)) return null;
      throw error;
    }
  }

  /**
   * @param {string} view
   * @param {number} version
   */
  async csv(view, version) {
    return (await this.#get(`/v1/results/${version}`, { view, format: "csv" })).blob();
  }

  /**
   * @param {string} view
   * @param {number} version
   * @param {number} id
   * @param {number} limit
   * @returns {Promise<GroupDetail>}
   */
  group(view, version, id, limit) {
    return this.#json(`/v1/results/${version}/groups/${id}`, { view, limit });
  }

  /**
   * @param {string} view
   * @param {number} to
   * @returns {Promise<SizesAt[]>} The 300 steps up to that version.
   */
  async sizes(view, to) {
    return (await this.#json("/v1/sizes", { view, to })).sizes;
  }

  /**
   * @param {string} view
   * @param {number} from
   * @param {number} to
   * @returns {Promise<GroupEvent[]>}
   */
  async events(view, from, to) {
    return (await this.#json("/v1/events", { view, from, to })).events;
  }

  /**
   * @param {string} path
   * @param {Record<string, string | number>} query
   */
  async #json(path, query = {}) {
    return (await this.#get(path, query)).json();
  }

  /**
   * @param {string} path
   * @param {Record<string, string | number>} query
   */
  async #get(path, query) {
    let failure = "no publisher answers";
    const first = this.#current;
    for (let attempt = 0; attempt < this.#origins.length; ++attempt) {
      const index = (first + attempt) % this.#origins.length;
      const url = new URL(path, this.#origins[index]);
      for (const [name, value] of Object.entries(query)) url.searchParams.set(name, String(value));
      const response = await fetch(url, {
        headers: this.#ticket ? { Authorization: `Bearer ${this.#ticket}` } : {},
        signal: AbortSignal.timeout(PATIENCE_MS),
      }).catch(() => null);
      if (response?.ok) {
        this.#current = index;
        return response;
      }
      if (!response) continue;
      failure = (await response.json().catch(() => null))?.reason ?? response.statusText;
      if (response.status < 500) throw new Refusal(response.status, failure);
    }
    throw new Error(failure);
  }
}
