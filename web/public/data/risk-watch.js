import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { RiskApi, RuleAlert } from "./risk-api.js" */

const PAUSE_MS = 2000;
/** Most users have no rule, and their screens ask only this often whether that is still so. */
const IDLE_MS = 30_000;
export const MAX_ALERTS = 200;

/** Keeps asking for the user's alerts, and learns whether they may read any book. */
export class RiskWatch {
  hasBooks = false;
  /** @type {RuleAlert[] | undefined} The newest first. Undefined until they have been read. */
  alerts;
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

  /** For when books or rules may have been made, or alerts lost. */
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
    if (!isDue && !this.#hasRules) return;
    if (isDue) this.#askedAt = performance.now();
    try {
      await this.#readAlerts(isDue);
      if (isDue) this.#hasRules ||= (await this.#api.rules()).length > 0;
      this.problem = "";
    } catch (error) {
      this.problem = reasonOf(error);
    }
    if (isDue) this.hasBooks ||= (await this.#api.books().catch(() => [])).length > 0;
    this.#changed();
  }

  /** @param {boolean} anew */
  async #readAlerts(anew) {
    const known = anew ? [] : (this.alerts ?? []);
    let news = await this.#api.alerts(MAX_ALERTS, known[0]?.id);
    if (known.length > 0 && news.length === MAX_ALERTS) news = await this.#api.alerts(MAX_ALERTS);
    if (anew || news.length > 0) this.alerts = [...news.reverse(), ...known].slice(0, MAX_ALERTS);
  }
}
