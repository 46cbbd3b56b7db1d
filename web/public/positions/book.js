// Books of positions, and their exposure to a group. Nothing under positions/ can make a request.

import { groupBy } from "../model/group-by.js";
import { anyCase } from "../model/spelling.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Position } from "./reading.js" */

/** @typedef {{long: number, short: number, net: number, gross: number, held: number}} Exposure */

const ALL_BOOKS = "All books";

/** The positions of one book, or of several side by side. */
export class Book {
  /** @type {Map<string, {long: number, short: number}>} By the symbol's key. */
  #holdings = new Map();

  /**
   * A symbol's rows are never netted across books.
   * @param {string} name
   * @param {Position[]} positions All in one currency.
   * @param {boolean} isWhole It has all the positions in that currency.
   * @param {boolean} nets Whether they are within one.
   */
  constructor(name, positions, isWhole, nets, keyOf = anyCase) {
    this.keyOf = keyOf;
    this.name = name;
    this.isWhole = isWhole;
    for (const rows of nets ? holdingsOf(positions, keyOf) : positions.map((one) => [one])) {
      const value = rows.reduce((sum, row) => sum + row.value, 0);
      const holding = this.#holdings.get(keyOf(rows[0].symbol)) ?? { long: 0, short: 0 };
      holding[value < 0 ? "short" : "long"] += Math.abs(value);
      this.#holdings.set(keyOf(rows[0].symbol), holding);
    }
    this.symbols = [...this.#holdings.keys()];
    this.total = this.exposure(this.symbols);
  }

  /**
   * @param {string[]} members
   * @returns {Exposure} With `short` as a positive amount.
   */
  exposure(members) {
    let [long, short, held] = [0, 0, 0];
    for (const member of members) {
      const holding = this.#holdings.get(this.keyOf(member));
      if (!holding || holding.long + holding.short === 0) continue;
      long += holding.long;
      short += holding.short;
      held += 1;
    }
    return { long, short, net: long - short, gross: long + short, held };
  }

  /**
   * @param {{has: (symbol: string) => boolean}} instruments Their keys.
   * @returns {Exposure & {symbols: string[]}} What is held in anything else, largest first.
   */
  unmatched(instruments) {
    const gross = (/** @type {string} */ symbol) => this.exposure([symbol]).gross;
    const symbols = this.symbols
      .filter((symbol) => !instruments.has(symbol) && gross(symbol) > 0)
      .sort((a, b) => gross(b) - gross(a));
    return { ...this.exposure(symbols), symbols };
  }
}

/**
 * @param {Position[]} positions
 * @param {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 * @returns {Book[]} For each currency, its books side by side if it has several, and then each.
 */
export function booksOf(positions, nets = true, keyOf = anyCase) {
  return [...groupBy(positions, ({ currency }) => currency)].flatMap(([currency, held]) => {
    const books = [...groupBy(held, ({ book }) => book)];
    if (books.length > 1) books.unshift([ALL_BOOKS, held]);
    return books.map(([book, rows], index) => {
      return new Book([book, currency].filter(Boolean).join(" · "), rows, index === 0, nets, keyOf);
    });
  });
}

/**
 * @param {Position[]} positions
 * @param {KeyOf} keyOf
 * @returns {Position[][]} The rows of each symbol in each book.
 */
function holdingsOf(positions, keyOf) {
  return [...groupBy(positions, (p) => `${p.currency}\n${p.book}\n${keyOf(p.symbol)}`).values()];
}
