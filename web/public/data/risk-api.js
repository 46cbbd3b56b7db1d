// The requests about the books that the cluster keeps, and about rules and their alerts.
// docs/books-and-alerts.md describes the fields.

/** @import { Api } from "./api.js" */

/** @typedef {{name: string, id: string, revision: number}} Entry */
/** @typedef {{size: number, gross: number, symbols?: string[]}} Unmatched */

/**
 * @typedef {Entry & {size: number, net: number, gross: number, unmatched: Unmatched,
 *   shares: string[], may_manage: boolean, positions?: Record<string, number>}} SavedBook
 */

/** @typedef {Entry & {may_manage: boolean}} LostBook The log no longer has its positions. */

/**
 * @typedef {{net: number, gross: number, share: number, gain_per_sd: number, book_gross: number,
 *   unmatched: Unmatched}} Risk
 */

/** @typedef {{group: number, by: string, positions: "then" | "now"}} RankingAsked */

/**
 * @typedef {{period: number, window: number, sd_bp: number, count: number, total: Risk,
 *   books: (Entry & Risk)[], lost: LostBook[]}} Ranking
 */

/**
 * @typedef {{when: string, view: string, to: string[], above?: number, book?: string,
 *   symbols?: string[], events?: string[]}} Terms
 */

/** @typedef {Entry & Terms & {unmatched?: string[], fault?: string}} Rule */

/**
 * @typedef {{id: number, kind: string, rule: string, view: string, version: number, text: string,
 *   group?: number, other_groups?: number[]}} RuleAlert
 */

export class RiskApi {
  #api;

  /** @param {Api} api */
  constructor(api) {
    this.#api = api;
  }

  /** @returns {Promise<(SavedBook | LostBook)[]>} */
  async books() {
    const { books, lost } = await this.#api.json("/v1/books");
    return [...lost, ...books];
  }

  /** @type {(id: string) => Promise<SavedBook>} */
  book(id) {
    return this.#api.json(pathOf("books", id));
  }

  /** @type {(name: string, body: object, revision?: number) => Promise<SavedBook>} */
  putBook(name, body, revision) {
    return this.#api.put(pathOf("books", name), body, revision);
  }

  /** @type {(view: string, version: number, asked: RankingAsked, limit: number) => Promise<Ranking>} */
  ranking(view, version, { group, ...rest }, limit) {
    return this.#api.json(`/v1/results/${version}/groups/${group}/exposure`, {
      view,
      ...rest,
      limit,
    });
  }

  /** @returns {Promise<Rule[]>} */
  async rules() {
    return (await this.#api.json("/v1/rules")).rules;
  }

  /** @type {(name: string, terms: Terms, revision?: number) => Promise<Rule>} */
  putRule(name, terms, revision) {
    return this.#api.put(pathOf("rules", name), terms, revision);
  }

  /** @type {(kind: "books" | "rules", entry: Entry) => Promise<void>} */
  drop(kind, { id, revision }) {
    return this.#api.drop(pathOf(kind, id), revision);
  }

  /** @returns {Promise<{name: string}[]>} */
  async destinations() {
    return (await this.#api.json("/v1/destinations")).destinations;
  }

  /**
   * @param {number} limit
   * @param {number} [after] Without it, the newest.
   * @returns {Promise<RuleAlert[]>} Oldest first.
   */
  async alerts(limit, after) {
    return (await this.#api.json("/v1/alerts", { limit, ...(after && { after }) })).alerts;
  }
}

/** @type {(kind: string, id: string) => string} */
const pathOf = (kind, id) => `/v1/${kind}/${encodeURIComponent(id)}`;
