import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { GroupEvent } from "./types.js" */

/** The longest range that a publisher answers. */
const PAGE_STEPS = 3600;
/** Beyond this, the oldest are dropped. */
export const MAX_EVENTS = 1000;
const PAUSE_MS = 3000;

/** Every event of one view in an unbroken range of versions, which follows the one on show. */
export class EventLog {
  /** @type {GroupEvent[]} Newest first. */
  events = [];
  /** Both are 0 until something has been read. */
  from = 0;
  to = 0;
  problem = "";
  #api;
  #view;
  #pageSeconds;
  #changed;
  #version = 0;
  #wantsEarlier = false;
  #loading = new Paced(() => this.#load(), PAUSE_MS);

  /**
   * @param {Pick<Api, "events">} api
   * @param {string} view
   * @param {number} step
   * @param {() => void} changed
   */
  constructor(api, view, step, changed) {
    this.#api = api;
    this.#view = view;
    this.#pageSeconds = (PAGE_STEPS - 1) * step;
    this.#changed = changed;
  }

  /** @param {number} version */
  follow(version) {
    if (version === this.#version) return;
    this.#version = version;
    if (this.#isAway()) this.#loading.now();
    else if (version > this.to) this.#loading.soon();
  }

  showEarlier() {
    this.#wantsEarlier = true;
    this.#loading.now();
  }

  #isAway() {
    return this.#version < this.from || this.#version > this.to + this.#pageSeconds;
  }

  async #load() {
    try {
      await this.#extend(this.#version);
      this.problem = "";
    } catch (error) {
      this.problem = reasonOf(error);
    }
    if (this.events.length > MAX_EVENTS) {
      const dropped = this.events[MAX_EVENTS].version;
      this.events = this.events.filter(({ version }) => version > dropped);
      this.from = dropped + 1;
    }
    this.#changed();
  }

  /** @param {number} version */
  async #extend(version) {
    if (this.#isAway()) {
      const from = Math.max(0, version - this.#pageSeconds);
      this.events = await this.#read(from, version);
      [this.from, this.to] = [from, version];
    } else if (version > this.to) {
      this.events = [...(await this.#read(this.to + 1, version)), ...this.events];
      this.to = version;
    }
    if (this.#wantsEarlier) {
      this.#wantsEarlier = false;
      const from = Math.max(0, this.from - 1 - this.#pageSeconds);
      this.events = [...this.events, ...(await this.#read(from, this.from - 1))];
      this.from = from;
    }
  }

  /**
   * @param {number} from
   * @param {number} to
   */
  async #read(from, to) {
    return (await this.#api.events(this.#view, from, to)).reverse();
  }
}
