// Finds the books that equal a sum of other books, as a desk's and a firm's totals do.

import { groupBy } from "../model/group-by.js";

/** @import { Part } from "./sums.js" */

/**
 * The checksum is a weighted sum of the amounts. Those of a total's parts add up to its own.
 * @typedef {{name: string, held: Map<string, number>, sample: string[], gross: number,
 *   net: number, checksum: number}} Book
 */

const NEAREST = 12;
/** So many of a book's symbols show whether it can be a part of another. */
const SAMPLE = 24;
/** One value that two books share may be chance. */
const TELLING_VALUES = 2;

/**
 * The parts of a book are sought among those that hold its symbols: in each run of them, and in
 * each choice of the nearest twelve.
 * @param {Part[]} rows In the file's order.
 * @returns {Set<string>} Their names.
 */
export function findTotalBooks(rows) {
  const books = booksOf(rows);
  /** @type {Set<string>} */
  const totals = new Set();
  // A firm's parts form a run only once its desks' totals are out of the way.
  for (let before = -1; before < totals.size;) {
    before = totals.size;
    for (const [at, whole] of [...books.entries()].reverse()) {
      if (totals.has(whole.name)) continue;
      const parts = [...books.slice(at + 1), ...books.slice(0, at)].filter(({ name, sample }) => {
        // A total may omit a symbol in which its parts cancel.
        const shared = sample.filter((key) => whole.held.has(key)).length;
        return !totals.has(name) && shared > 0 && shared + 1 >= sample.length;
      });
      const slack = Math.min(whole.gross / 1000, 2 * Math.sqrt(parts.length * whole.held.size));
      const isSum =
        isSumOfRun(whole, parts, slack) ||
        isSumOfSome(whole, parts.slice(0, NEAREST), slack) ||
        isSumOfSome(whole, parts.slice(-NEAREST), slack);
      if (isSum) totals.add(whole.name);
    }
  }
  return totals;
}

/**
 * A total whose parts are scattered, or not all there, shows by holding all of smaller books' symbols,
 * some of them with the very same values.
 * @param {Part[]} rows
 * @returns {Set<string>} The names of such books.
 */
export function findContainingBooks(rows) {
  const books = booksOf(rows);
  return new Set(books.filter((whole) => containsSome(whole, books)).map(({ name }) => name));
}

/** @type {(rows: Part[]) => Book[]} */
function booksOf(rows) {
  const keys = [...new Set(rows.map(({ key }) => key))];
  const weights = new Map(keys.map((key, at) => [key, Math.cos(at * at)]));
  return [...groupBy(rows, ({ book }) => book)].map(([name, own]) => {
    const book = { name, held: new Map(), gross: 0, net: 0, checksum: 0 };
    for (const { key, amount } of own) {
      book.held.set(key, (book.held.get(key) ?? 0) + amount);
      book.net += amount;
      book.gross += Math.abs(amount);
      book.checksum += amount * (weights.get(key) ?? 0);
    }
    return { ...book, sample: [...book.held.keys()].slice(0, SAMPLE) };
  });
}

/** @type {(whole: Book, parts: Book[]) => boolean} */
function containsSome({ held }, parts) {
  const alike = parts
    .filter((part) => part.held.size < held.size && part.sample.every((key) => held.has(key)))
    .flatMap((part) => part.sample.filter((key) => part.held.get(key) === held.get(key)));
  return new Set(alike).size >= TELLING_VALUES;
}

/** @type {(whole: Book, parts: Book[], slack: number) => boolean} Checksums differ by `slack`. */
function isSumOfRun(whole, parts, slack) {
  const sums = [{ sum: 0, at: 0 }];
  parts.forEach(({ checksum }, at) => sums.push({ sum: sums[at].sum + checksum, at: at + 1 }));
  sums.sort((a, b) => a.sum - b.sum);
  let least = 0;
  return sums.some(({ sum, at }) => {
    const wanted = sum + whole.checksum;
    while (sums[least]?.sum < wanted - slack) least += 1;
    for (let end = least; sums[end]?.sum <= wanted + slack; end += 1) {
      if (at < sums[end].at && isSumOf(whole, parts.slice(at, sums[end].at))) return true;
    }
    return false;
  });
}

/** @type {(whole: Book, nearest: Book[], slack: number) => boolean} */
function isSumOfSome(whole, nearest, slack) {
  // The bits of an index say which parts have been taken off.
  const rests = [whole.checksum];
  for (const { checksum } of nearest) rests.push(...rests.map((left) => left - checksum));
  const chosen = (/** @type {number} */ choice) => nearest.filter((_, bit) => (choice >> bit) & 1);
  return rests.some((left, at) => at > 0 && Math.abs(left) <= slack && isSumOf(whole, chosen(at)));
}

/** @type {(whole: Book, parts: Book[]) => boolean} Each amount may be rounded. */
function isSumOf(whole, parts) {
  // This ends nearly every chance match of the checksums, at little cost.
  const net = parts.reduce((left, part) => left - part.net, whole.net);
  if (Math.abs(net) > parts.length * whole.held.size) return false;

  const rests = new Map(whole.held);
  for (const { held } of parts) {
    for (const [key, amount] of held) rests.set(key, (rests.get(key) ?? 0) - amount);
  }
  const slack = Math.min(whole.gross / 1000 / rests.size, Math.sqrt(parts.length));
  return [...rests.values()].every((rest) => Math.abs(rest) <= slack);
}
