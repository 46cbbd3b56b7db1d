// The requests about the books that the cluster keeps, and about rules and their alerts.
// docs/books-and-alerts.md describes the fields.

/** @import { Api, Query } from "./api.js" */
/** @import { Group, GroupEvent } from "./types.js" */

/** @typedef {{name: string, id: string, revision: number}} Entry */
/** @typedef {{size: number, gross: number, symbols?: string[]}} Unmatched */

/**
 * @typedef {Entry & {size: number, net: number, gross: number, unmatched: Unmatched,
 *   shares: string[], may_manage: boolean, positions?: Record<string, number>}} SavedBook
 */

/** @typedef {Entry & {may_manage: boolean}} LostBook The log no longer has its positions. */

/**
 * @typedef {{net: number, gross: number, share: number, gain_per_sd: number, book_gross: number,
 *   unmatched: Unmatched, sides?: {long: number, short: number}[]}} Risk
 */

/** @typedef {{group: number, by: string, positions: "then" | "now"}} RankingAsked */

/**
 * @typedef {{period: number, window: number, sd_bp: number, count: number, total: Risk,
 *   usual_days?: number, books: (Entry & Risk)[], lost: LostBook[], gains?: Gains}} Ranking
 */

/**
 * @typedef {{when: string, view: string, to: string[], above?: number, book?: string,
 *   symbols?: string[], events?: string[], steps?: number, deviations?: number,
 *   size?: number}} Terms
 */

/** @typedef {Entry & Terms & {unmatched?: string[], fault?: string}} Rule */

/**
 * @typedef {{id: number, kind: string, rule: string, view: string, version: number, text: string,
 *   book?: string, group?: number, other_groups?: number[], value?: number, usual_days?: number,
 *   state: string, until?: number, lasts: boolean, ended?: number, burst: number,
 *   together?: {count: number, open: number, books: number, from: number},
 *   worst?: RuleAlert}} RuleAlert
 */

/**
 * @typedef {{alerts: RuleAlert[], count: number, open: number, next: number | null,
 *   last: number, closed_until?: number}} InboxPage
 */

/**
 * @typedef {{id: string, from: number, gain: number, overnight: number, net: number, gross: number,
 *   unmatched: Unmatched, names: {symbol: string, gain: number, value: number}[],
 *   groups: {id: number, sample: string[], gain: number, net: number}[],
 *   series?: [number, number][]}} BookGain
 */

/**
 * @typedef {{book: string[], from: number, isPast: boolean, every?: number,
 *   names?: number}} GainsAsked
 */
/** @typedef {{from: number, to: number, total: {gain: number}, books: BookGain[]}} Gains */

/**
 * @typedef {{from: number, to: number, view: string, version: number | null, alerts: RuleAlert[],
 *   total: {gain: number} | null, books: BookGain[], groups: Group[], events: GroupEvent[],
 *   notes: string[], csv: string}} Report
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

  /** @type {(name: string, body: object, replaces: boolean) => Promise<unknown>} */
  putBook(name, body, replaces) {
    const path = pathOf("books", name);
    return replaces ? this.#api.replace(path, body) : this.#api.put(path, body);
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
  drop(kind, { id }) {
    return this.#api.drop(pathOf(kind, id));
  }

  /** @returns {Promise<{name: string}[]>} */
  async destinations() {
    return (await this.#api.json("/v1/destinations")).destinations;
  }

  /** @type {(asked: Query) => Promise<Gains>} */
  gains(asked) {
    return this.#api.json("/v1/pnl", asked);
  }

  /** @type {(query: Query) => Promise<InboxPage>} */
  inbox(query) {
    return this.#api.json("/v1/inbox", query);
  }

  /** @type {(filter: Query, change: object) => Promise<void>} */
  mark(filter, change) {
    return this.#api.patch("/v1/inbox", filter, change);
  }

  /** @type {(day: Query) => Promise<Report>} */
  report(day) {
    return this.#api.json("/v1/report", { ...day, with_csv: "true" });
  }
}

/** @type {(kind: string, id: string) => string} */
const pathOf = (kind, id) => `/v1/${kind}/${encodeURIComponent(id)}`;
