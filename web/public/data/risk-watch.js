import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { InboxPage, RiskApi } from "./risk-api.js" */

const PAUSE_MS = 2000;
/** Most users have no rule, and their screens ask only this often whether that is still so. */
const IDLE_MS = 30_000;
/** Of the bursts that come together, only the newest go to the desktop. */
const NEWEST = { state: "open", grouped: "true", limit: 5 };

/** Keeps asking for the user's open alerts, and learns whether they may read any book. */
export class RiskWatch {
  hasBooks = false;
  /** @type {InboxPage | undefined} Undefined until it has been read. */
  newest;
  /** Why the last attempt failed, or "". */
  problem = "";
  #hasRules = false;
  #askedAt = -Infinity;
  #loading = new Paced(() => this.#load(), PAUSE_MS);
  #api;
  #changed;

  /**
   * @param {RiskApi} api
   * @param {() => void} changed
   */
  constructor(api, changed) {
    this.#api = api;
    this.#changed = changed;
    this.renew();
  }

  /** For when books or rules may have been made, or alerts marked or lost. */
  renew() {
    this.#askedAt = -Infinity;
    this.#loading.now();
  }

  close() {
    this.#loading.stop();
  }

  async #load() {
    this.#loading.soon();
    const isDue = performance.now() > this.#askedAt + IDLE_MS || this.problem !== "";
    if (!isDue && !this.#hasRules && !this.newest?.last) return;
    if (isDue) this.#askedAt = performance.now();
    try {
      this.newest = await this.#api.inbox(NEWEST);
      if (isDue) this.#hasRules ||= (await this.#api.rules()).length > 0;
      this.problem = "";
    } catch (error) {
      this.problem = reasonOf(error);
    }
    if (isDue) this.hasBooks ||= (await this.#api.books().catch(() => [])).length > 0;
    this.#changed();
  }
}
