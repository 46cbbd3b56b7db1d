// Decides when a live result is worth interrupting the user for.

import { stakeIn } from "./circles.js";
import { percent } from "./format.js";
import { holds } from "./members.js";

/** @import { Result } from "../data/types.js" */
/** @import { Circle } from "./circles.js" */
/** @import { Book } from "../positions/book.js" */

/**
 * @typedef {object} Alert
 * @property {string} key Its view and cause. An alert takes the place of one with the same key.
 * @property {string} text
 * @property {string} view
 * @property {number} version
 * @property {number} id
 * @property {number} [share] How much of a book is in the group and its followers.
 * @property {boolean} [lacksFollowers] They had not been read, and alerts do not wait for them.
 * @property {boolean} [completes] It only adds the followers to an alert that lacked them.
 */

/** @typedef {{books: Book[], share: number | null, watched: string[]}} Interests */

/** A cause must be gone for this many results before it alerts again, as groups' edges flicker. */
export const REARM_RESULTS = 30;

/**
 * The largest breaches first, and then the newest of the symbols that joined.
 * @param {Alert} a
 * @param {Alert} b
 */
export const byGravity = (a, b) => (b.share ?? 0) - (a.share ?? 0) || b.version - a.version;

/** Follows one view. */
export class Alerts {
  /** @type {Map<string, number>} For each cause that is being followed, when it last held. */
  #lastHeld = new Map();
  /** @type {Set<string>} The causes whose alerts lack their followers. */
  #incomplete = new Set();
  #results = 0;
  /** @type {number | undefined} */
  #version;
  /** @type {Partial<Interests>} The books and the limit that the causes are of. */
  #about = {};

  /**
   * @param {Result} result The newest live one. It may come again, with more known of it.
   * @param {Circle[]} circles Those of its groups.
   * @param {Interests} interests
   * @returns {Alert[]}
   */
  next({ view, version }, circles, { books, share, watched }) {
    if (version !== this.#version) [this.#version, this.#results] = [version, this.#results + 1];
    if (books !== this.#about.books || share !== this.#about.share) {
      // A breach of a new limit, or by new positions, is news whatever held before.
      this.#about = { books, share };
      this.#lastHeld = new Map([...this.#lastHeld].filter(([key]) => !key.startsWith("book")));
    }
    const now = this.#results;
    const [before, held] = [this.#lastHeld, new Map()];
    const isNews = (/** @type {string} */ key) =>
      now - (before.get(key) ?? -Infinity) > REARM_RESULTS;
    /** @type {Alert[]} */
    const alerts = [];
    const sound = circles.filter((circle) => !circle.isDoubtful);
    for (const symbol of watched) {
      const key = `symbol ${symbol.toUpperCase()}`;
      const group = sound.find(({ members }) => holds(members, symbol));
      held.set(key, group ? now : (before.get(key) ?? -Infinity));
      // One that is in a group when it is first watched was not seen to join.
      if (!group || !before.has(key) || !isNews(key)) continue;
      alerts.push({ key, view, version, id: group.id, text: `${symbol} joined #${group.id}` });
    }
    for (const book of share === null ? [] : books) {
      for (const circle of sound) {
        const causes = crowding(book, circle, share ?? 1);
        // The members alone are the graver cause, and alert even if the wider one already has.
        const news = causes.find(({ key }) => isNews(key));
        const known = circle.isKnown && causes.find(({ key }) => this.#incomplete.delete(key));
        const cause = news || known;
        const lacksFollowers = !circle.isKnown;
        if (news && lacksFollowers) this.#incomplete.add(news.key);
        const { id } = circle;
        if (cause) alerts.push({ ...cause, view, version, id, lacksFollowers, completes: !news });
        for (const { key } of causes) held.set(key, now);
      }
    }
    const recent = [...before].filter(([key]) => key.startsWith("book") && !isNews(key));
    this.#lastHeld = new Map([...recent, ...held]);
    for (const key of this.#incomplete) if (!this.#lastHeld.has(key)) this.#incomplete.delete(key);
    return alerts.map((alert) => ({ ...alert, key: `${view} ${alert.key}` }));
  }
}

/**
 * @param {Book} book
 * @param {Circle} circle
 * @param {number} share
 * @returns {{key: string, text: string, share: number}[]} The causes that hold, the gravest first.
 */
function crowding(book, circle, share) {
  const stake = stakeIn(book, [circle]);
  const [inner, whole] = [stake.members.gross / book.total.gross, stake.gross / book.total.gross];
  const wider = whole > inner ? `, or ${percent(whole)} with its followers` : "";
  const text = `#${circle.id} holds ${percent(inner)} of ${book.name || "the book"}${wider}`;
  const causes = Object.entries({ members: inner, circle: whole });
  return causes
    .filter(([, part]) => part > share)
    .map(([kind]) => ({ key: `book ${kind} ${circle.id} ${book.name}`, text, share: whole }));
}
