// Decides when a live result is worth interrupting the user for.

import { percent } from "./format.js";
import { holds } from "./members.js";

/** @import { Result } from "../data/types.js" */
/** @import { Book } from "../positions/book.js" */

/** @typedef {{key: string, text: string, view: string, version: number, id: number}} Alert */
/** @typedef {{books: Book[], share: number | null, watched: string[]}} Interests */

/** A cause must be gone for this many results before it alerts again, as groups' edges flicker. */
export const REARM_RESULTS = 30;

export class Alerts {
  /** @type {Map<string, number>} For each cause that is being followed, when it last held. */
  #lastHeld = new Map();
  #results = 0;

  /**
   * @param {Result} result Each live result, once.
   * @param {Interests} interests
   * @returns {Alert[]}
   */
  next({ view, version, groups }, { books, share, watched }) {
    const now = ++this.#results;
    const [before, held] = [this.#lastHeld, new Map()];
    const isNews = (/** @type {string} */ key) =>
      now - (before.get(key) ?? -Infinity) > REARM_RESULTS;
    /** @type {Alert[]} */
    const alerts = [];
    for (const symbol of watched) {
      const key = `symbol ${symbol.toUpperCase()}`;
      const group = groups.find(({ members }) => holds(members, symbol));
      held.set(key, group ? now : (before.get(key) ?? -Infinity));
      // One that is in a group when it is first watched was not seen to join.
      if (!group || !before.has(key) || !isNews(key)) continue;
      alerts.push({ key, view, version, id: group.id, text: `${symbol} joined #${group.id}` });
    }
    for (const book of share === null ? [] : books) {
      for (const { id, members } of groups) {
        const part = book.exposure(members).gross / book.total.gross;
        if (!(part > (share ?? 1))) continue;
        const key = `book ${book.name} ${id}`;
        held.set(key, now);
        const text = `#${id} holds ${percent(part)} of ${book.name || "the book"}`;
        if (isNews(key)) alerts.push({ key, view, version, id, text });
      }
    }
    const recent = [...before].filter(([key]) => key.startsWith("book") && !isNews(key));
    this.#lastHeld = new Map([...recent, ...held]);
    return alerts;
  }
}
