// Finds the rows that equal a sum of others, by their amounts alone.

import { groupBy } from "../model/group-by.js";
import { findTotalBooks } from "./total-books.js";

/** @typedef {{key: string, book: string, amount: number}} Part The key is its symbol's. */

/**
 * Those that sum other rows of their own symbol: its lots, or its books.
 * @template {Part} Row
 * @param {Row[]} rows In the file's order.
 * @param {Set<string>} wholes Books that are taken for totals already.
 * @returns {Set<Row>}
 */
export function findSums(rows, wholes) {
  const totals = new Set([...wholes, ...findTotalBooks(rows)]);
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
 * Those that sum other symbols of their book, or of all. A total may be spelled like a ticker, as ALL is.
 * @template {Part} Row
 * @param {Row[]} rows In the file's order.
 * @returns {Set<Row>}
 */
export function findTotals(rows) {
  /** @type {Set<Row>} */
  const totals = new Set();
  const books = groupBy(rows, ({ book }) => book);
  for (const list of books.values()) {
    if (!sweep(list, totals, 2)) sweep(list.toReversed(), totals, 2);
  }
  // The total of all books is in none of them, and so looks like a book of one row.
  const grand = new Set(totals);
  if (!sweep(rows, grand, 2)) sweep(rows.toReversed(), grand, 2);
  for (const row of grand) if (books.get(row.book)?.length === 1) totals.add(row);
  return totals;
}

/**
 * Whether a stretch of the rows next to a total, or those of its book, come to it in some way: net,
 * gross, or the longs or the shorts alone.
 * @param {Part & {line: number}} total
 * @param {(Part & {line: number})[]} rows In the file's order.
 */
export function addsUp(total, rows) {
  const reaches = (/** @type {Part[]} */ some, /** @type {number} */ from, step = 1) => {
    let [long, short] = [0, 0];
    for (let at = from; at >= 0 && at < some.length; at += step) {
      if (some[at].amount > 0) long += some[at].amount;
      else short -= some[at].amount;
      const sums = [long, short, long + short, Math.abs(long - short)];
      const count = Math.abs(at - from) + 1;
      if (sums.some((sum) => isNear(Math.abs(total.amount), sum, count))) return true;
    }
    return false;
  };
  const above = rows.findLastIndex(({ line }) => line < total.line);
  if (reaches(rows, above, -1) || reaches(rows, above + 1) || reaches(rows, 0)) return true;
  return reaches(
    rows.filter(({ book }) => book === total.book),
    0,
  );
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
