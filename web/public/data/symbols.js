import { anyCase, clashesIn, exactIn } from "../model/spelling.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Result } from "./types.js" */

const PAUSE_MS = 5000;
const MAX_AGE_MS = 60_000;

/**
 * The symbols that the feed has carried. The whole list is always read, whatever the user holds
 * or looks for, so that asking tells the publisher nothing.
 */
export class FeedSymbols {
  /** @type {Map<string, string> | null} By their keys. It is replaced, and never changed. */
  known = null;
  /** It is replaced only when other symbols come to differ in nothing but case. */
  keyOf = anyCase;
  #clashes = "";
  #api;
  #changed;
  #instruments = 0;
  #readAt = -Infinity;
  #loading = new Paced(() => this.#load(), PAUSE_MS);

  /**
   * @param {Pick<Api, "symbols">} api
   * @param {() => void} changed
   */
  constructor(api, changed) {
    this.#api = api;
    this.#changed = changed;
  }

  /** @param {Result} result The one on show. */
  follow({ instruments, groups }) {
    const { known, keyOf } = this;
    const members = groups.flatMap((group) => group.members);
    if (!known) this.#tellApart(new Set(members));
    else if (members.some((member) => known.get(keyOf(member)) !== member)) {
      this.#know([...known.values(), ...members]);
    }
    if (instruments === this.#instruments && performance.now() - this.#readAt < MAX_AGE_MS) return;
    [this.#instruments, this.#readAt] = [instruments, performance.now()];
    this.#loading.soon();
  }

  /** Reads them if no result has been on show to prompt that. */
  async require() {
    if (!this.known) await this.#load();
  }

  async #load() {
    try {
      const symbols = await this.#api.symbols();
      if (symbols.length > 0) this.#know(symbols);
      this.#changed();
    } catch {
      this.#readAt = -Infinity;
    }
  }

  /** @param {string[]} symbols */
  #know(symbols) {
    this.#tellApart(new Set(symbols));
    this.known = new Map(symbols.map((symbol) => [this.keyOf(symbol), symbol]));
  }

  /** @param {Set<string>} symbols */
  #tellApart(symbols) {
    const clashes = clashesIn(symbols);
    if (clashes.join("\n") === this.#clashes) return;
    [this.#clashes, this.keyOf] = [clashes.join("\n"), exactIn(clashes)];
  }
}
