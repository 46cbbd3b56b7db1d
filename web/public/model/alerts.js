// Decides when a live result is worth interrupting the user for.

import { heldCircles, stakeIn } from "./circles.js";
import { percentOver } from "./format.js";
import { holds } from "./members.js";

/** @import { Result } from "../data/types.js" */
/** @import { Circle } from "./circles.js" */
/** @import { KeyOf } from "./spelling.js" */
/** @import { Book } from "../positions/book.js" */

/**
 * @typedef {object} Alert
 * @property {string} key Its view and cause. An alert takes the place of one with the same key.
 * @property {string} text
 * @property {string} view
 * @property {number} version
 * @property {number} id
 * @property {number} since With the id, this tells its group from any other.
 * @property {number} [share] How much of a book is in the group and its followers.
 * @property {boolean} [lacksFollowers] They had not been read, and alerts do not wait for them.
 * @property {boolean} [completes] It only adds the followers to an alert that lacked them.
 */

/** @typedef {{books: Book[], share: number | null, watched: string[], keyOf?: KeyOf}} Interests */
/** @typedef {Pick<Alert, "text" | "share" | "lacksFollowers">} Figures */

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
  /** @type {Map<string, Figures>} By an alert's key, every breach of the limit that holds now. */
  breaches = new Map();
  /** @type {string[]} Those that were watched at the last result. */
  #watched = [];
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
  next({ view, version }, circles, { books, share, watched, keyOf }) {
    if (version !== this.#version) [this.#version, this.#results] = [version, this.#results + 1];
    if (books !== this.#about.books || share !== this.#about.share) {
      // A breach of a new limit, or by new positions, is news whatever held before.
      this.#about = { books, share };
      this.#lastHeld = new Map([...this.#lastHeld].filter(([key]) => !key.startsWith("book")));
    }
    const sound = circles.filter((circle) => !circle.isDoubtful);
    this.breaches = new Map();
    const raised = [
      ...watched.flatMap((symbol) => this.#joinings(symbol, sound, keyOf)),
      ...heldCircles(share === null ? [] : books, sound).flatMap((held, at) =>
        held.flatMap((circle) => this.#breach(view, books[at], circle, share ?? 1)),
      ),
    ];
    this.#watched = watched;
    for (const [cause, last] of this.#lastHeld) {
      if (this.#results - last < REARM_RESULTS) continue;
      this.#lastHeld.delete(cause);
      this.#incomplete.delete(cause);
    }
    return raised.map((alert) => ({ ...alert, key: `${view} ${alert.key}`, view, version }));
  }

  /**
   * Notes that the cause holds.
   * @param {string} cause
   * @returns {boolean} Whether that is news.
   */
  #begins(cause) {
    const isNews = !this.#lastHeld.has(cause);
    this.#lastHeld.set(cause, this.#results);
    return isNews;
  }

  /**
   * @param {string} symbol
   * @param {Circle[]} circles
   * @param {KeyOf} [keyOf]
   */
  #joinings(symbol, circles, keyOf) {
    const joined = circles
      .filter(({ members }) => holds(members, symbol, keyOf))
      .map(({ id, since }) => ({
        key: `symbol ${id} ${since} ${symbol}`,
        id,
        since,
        text: `${symbol} joined #${id}`,
      }))
      .filter(({ key }) => this.#begins(key));
    // One that is in a group when it is first watched was not seen to join.
    return this.#watched.includes(symbol) ? joined : [];
  }

  /**
   * @param {string} view
   * @param {Book} book
   * @param {Circle} circle
   * @param {number} limit
   */
  #breach(view, book, circle, limit) {
    const { id, since, isKnown } = circle;
    const stake = stakeIn(book, [circle]);
    const [inner, share] = [stake.members.gross, stake.gross].map(
      (some) => some / book.total.gross,
    );
    if (!(share > limit)) return [];
    const wider = share > inner ? `, or ${percentOver(share, limit)} with its followers` : "";
    const text = `#${id} holds ${percentOver(inner, limit)} of ${book.name || "the book"}${wider}`;
    const [key, figures] = [
      `book ${id} ${since} ${book.name}`,
      { text, share, lacksFollowers: !isKnown },
    ];
    this.breaches.set(`${view} ${key}`, figures);
    // The members alone are the graver cause, and alert even if the wider one already has.
    const causes = inner > limit ? [key, `book members ${key}`] : [key];
    const isNews = causes.filter((cause) => this.#begins(cause)).length > 0;
    const isCompleted = isKnown && this.#incomplete.delete(key);
    if (isNews && !isKnown) this.#incomplete.add(key);
    return isNews || isCompleted ? [{ ...figures, key, id, since, completes: !isNews }] : [];
  }
}

/**
 * An alert that stays open gives the present figures, or says that they are past.
 * @param {Alert} alert
 * @param {Figures | undefined} figures Undefined if its breach is not known to hold.
 * @returns {Alert} The same one if nothing has changed.
 */
export function updated(alert, figures) {
  if (alert.share === undefined) return alert;
  const now = {
    ...alert,
    ...(figures ?? { text: alert.text.replace(/^(#\d+) holds/, "$1 held") }),
  };
  return now.text === alert.text && now.lacksFollowers === alert.lacksFollowers ? alert : now;
}
