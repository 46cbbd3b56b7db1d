// Finds the rows that equal a sum of others, by their amounts alone.

import { groupBy } from "../model/group-by.js";
import { findTotalBooks } from "./total-books.js";

/** @typedef {{key: string, book: string, amount: number}} Part The key is its symbol's. */

/**
 * Those that sum other rows of their own symbol: its lots, or its books.
 * @template {Part} Row
 * @param {Row[]} rows In the file's order.
 * @returns {Set<Row>}
 */
export function findSums(rows) {
  const totals = findTotalBooks(rows);
  const sums = new Set(rows.filter(({ book }) => totals.has(book)));
  const groups = [
    ...groupBy(rows, ({ key, book }) => `${book}\n${key}`).values(),
    ...groupBy(rows, ({ key }) => key).values(),
  ].filter((group) => group.length > 1);
  let standAbove = 0;
  for (const group of groups) {
    if (sweep(group, sums, 2)) standAbove -= 1;
    else if (sweep(group.toReversed(), sums, 2)) standAbove += 1;
  }
  // Of two equal rows either may be the sum, so it is taken to stand where the others do.
  for (const group of groups) {
    if (group.some((row) => sums.has(row))) continue;
    const total = group.reduce((sum, { amount }) => sum + amount, 0);
    const ordered = standAbove > 0 ? group.toReversed() : group;
    if (sweep(ordered, sums, 1)) continue;
    const half = ordered.find(({ amount }) => isNear(amount, total - amount, group.length));
    if (half) sums.add(half);
  }
  return sums;
}

/**
 * Those that sum other symbols of their book. A total may be spelled like a ticker, as ALL is.
 * @template {Part} Row
 * @param {Row[]} rows In the file's order.
 * @returns {Set<Row>}
 */
export function findTotals(rows) {
  /** @type {Set<Row>} */
  const totals = new Set();
  for (const list of groupBy(rows, ({ book }) => book).values()) {
    if (!sweep(list, totals, 2)) sweep(list.toReversed(), totals, 2);
  }
  return totals;
}

/**
 * Holds each row against those before it: all of them, and those since the last sum.
 * @template {Part} Row
 * @param {Row[]} rows
 * @param {Set<Row>} sums What it finds is added.
 * @param {number} least How many rows make a sum.
 * @returns {boolean} Whether it found any.
 */
function sweep(rows, sums, least) {
  const before = sums.size;
  const [all, run] = [0, 1].map(() => ({ sum: 0, count: 0 }));
  for (const row of rows) {
    if ([all, run].some(({ sum, count }) => count >= least && isNear(row.amount, sum, count))) {
      sums.add(row);
    }
    if (sums.has(row)) [run.sum, run.count] = [0, 0];
    else for (const one of [all, run]) [one.sum, one.count] = [one.sum + row.amount, one.count + 1];
  }
  return sums.size > before;
}

/** @type {(amount: number, sum: number, count: number) => boolean} Each row may be rounded. */
const isNear = (amount, sum, count) =>
  Math.abs(sum - amount) <= Math.min(Math.sqrt(count), Math.abs(amount) / 1000);
