// Decides when a live result is worth interrupting the user for.

import { stakeIn } from "./circles.js";
import { percent } from "./format.js";
import { holds } from "./members.js";

/** @import { Result } from "../data/types.js" */
/** @import { Circle } from "./circles.js" */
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
   * @param {Circle[]} circles Those of its groups.
   * @param {Interests} interests
   * @returns {Alert[]}
   */
  next({ view, version }, circles, { books, share, watched }) {
    const now = ++this.#results;
    const [before, held] = [this.#lastHeld, new Map()];
    const isNews = (/** @type {string} */ key) =>
      now - (before.get(key) ?? -Infinity) > REARM_RESULTS;
    /** @type {Alert[]} */
    const alerts = [];
    for (const symbol of watched) {
      const key = `symbol ${symbol.toUpperCase()}`;
      const group = circles.find(({ members }) => holds(members, symbol));
      held.set(key, group ? now : (before.get(key) ?? -Infinity));
      // One that is in a group when it is first watched was not seen to join.
      if (!group || !before.has(key) || !isNews(key)) continue;
      alerts.push({ key, view, version, id: group.id, text: `${symbol} joined #${group.id}` });
    }
    for (const book of share === null ? [] : books) {
      for (const circle of circles) {
        const { id } = circle;
        const causes = crowding(book, circle, share ?? 1);
        // The members alone are the graver cause, and alert even if the wider one already has.
        const news = causes.find(({ key }) => isNews(key));
        if (news) alerts.push({ ...news, view, version, id });
        for (const { key } of causes) held.set(key, now);
      }
    }
    const recent = [...before].filter(([key]) => key.startsWith("book") && !isNews(key));
    this.#lastHeld = new Map([...recent, ...held]);
    return alerts;
  }
}

/**
 * @param {Book} book
 * @param {Circle} circle
 * @param {number} share
 * @returns {{key: string, text: string}[]} The causes that hold, the gravest first.
 */
function crowding(book, circle, share) {
  const stake = stakeIn(book, [circle]);
  const [inner, whole] = [stake.members.gross / book.total.gross, stake.gross / book.total.gross];
  const wider = whole > inner ? `, or ${percent(whole)} with its followers` : "";
  const text = `#${circle.id} holds ${percent(inner)} of ${book.name || "the book"}${wider}`;
  const causes = Object.entries({ members: inner, circle: whole });
  return causes
    .filter(([, part]) => part > share)
    .map(([kind]) => ({ key: `book ${kind} ${circle.id} ${book.name}`, text }));
}
