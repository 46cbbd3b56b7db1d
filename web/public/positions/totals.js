// Tells a sheet's totals from its positions. Words only say that a row claims to be a total.
// Whether it is one, with or without such words, is told by its amount.

import { groupBy } from "../model/group-by.js";
import { TOTAL, TOTAL_WORDS } from "./layouts.js";

/** @import { RowKind } from "./layouts.js" */
/** @import { Row } from "./table.js" */

/** @typedef {{row: Row, kind: RowKind, symbol: string, book: string, amount: number}} Entry */
/** @typedef {"left out" | "may be a total" | "disagrees" | "stays"} Verdict */
/** @typedef {{long: number, short: number, cash: number, count: number}} Sum */

/** A word as one writes a name, and no ticker. */
const WORD = /\p{Lu}\p{Ll}{2}/u;
/** A total is held against the rows since each of this many breaks, and against all. */
const BREAKS_TRIED = 100;
/** @type {Sum} */
const NOTHING = { long: 0, short: 0, cash: 0, count: 0 };

/**
 * @param {Entry[]} entries A short's amount is negative, and one that cannot be read is 0.
 * @returns {{verdicts: Map<Verdict, Entry[]>, sum: Sum}} With the sum of what is no total.
 */
export function findTotals(entries) {
  const held = entries.filter(isHeld);
  // If the file's own total counts every row, none is the sum of other symbols. But a formula
  // adds a symbol's summary to its lots, and a row to its copy, as readily as we would.
  const all = sumOf(held);
  const isWhole = entries.some((one) => one.kind === "total" && one.amount && isNet(one, all));
  const sums = sumsOfRuns(entries, sumsOfSymbols(held), isWhole);
  // A word that ends a list of tickers claims to be its total, in any language.
  const words = held.filter(({ symbol }) => WORD.test(symbol));
  const foot = 2 * words.length < held.length && entries.findLast(({ amount }) => amount);
  const isFoot = (/** @type {Entry} */ one) =>
    one === foot && one.kind === "position" && words.includes(one);
  const parts = held.filter((one) => !sums.has(one) && !isFoot(one));
  const books = [parts, ...split(parts, ({ book }) => book)].map(sumOf).concat(isWhole ? all : []);
  const isSum = (/** @type {Entry} */ one) => sums.has(one) || books.some((s) => isAny(one, s));
  // Two positions are often of one size, so equalling a single row proves little.
  const sizes = new Set(parts.map(({ amount }) => Math.abs(amount)));
  const isCopy = (/** @type {Entry} */ { amount }) => sizes.has(Math.abs(amount));
  const unnamed = entries.filter(({ kind }) => kind === "unnamed");
  const areUnnamedSums = unnamed.every(isSum) && !unnamed.every(isCopy);

  /** @type {(one: Entry) => Verdict} */
  const verdictOn = (one) => {
    const { kind, symbol, amount } = one;
    if (kind === "aside" || (kind === "total" && !amount)) return "left out";
    if (isFoot(one) && !sums.has(one)) return "disagrees";
    if (kind === "position" || kind === "cash") return sums.has(one) ? "may be a total" : "stays";
    if (!amount || !isSum(one)) return kind === "total" ? "disagrees" : "stays";
    if (kind === "unnamed") return areUnnamedSums || !isCopy(one) ? "left out" : "stays";
    const couldBeName = /^total\b/i.test(symbol) && !TOTAL_WORDS.test(symbol);
    return couldBeName && isCopy(one) ? "may be a total" : "left out";
  };
  return { verdicts: groupBy(entries, verdictOn), sum: sumOf(parts) };
}

/**
 * Adds to `sums` the rows that equal the sum of a run of rows above or below them.
 * @type {(entries: Entry[], sums: Set<Entry>, trustsTickers: boolean) => Set<Entry>}
 */
function sumsOfRuns(entries, sums, trustsTickers) {
  // The third sweep is rid of the sums that stand above their rows, which the second found.
  for (const order of [entries, entries.toReversed(), entries]) {
    // A ticker that equals one row is taken for its sum only beside a ticker that sums several.
    const bold = sweep(order, sums, trustsTickers ? Infinity : 1);
    const { found } = bold.sumsSeveral || trustsTickers ? bold : sweep(order, sums, 2);
    for (const one of found) if (!trustsTickers || !isHeld(one)) sums.add(one);
  }
  return sums;
}

/**
 * Holds each row against the rows before it, back to a break or to the start.
 * @param {Entry[]} entries
 * @param {Set<Entry>} known
 * @param {number} least How many rows a ticker must be the sum of.
 */
function sweep(entries, known, least) {
  const [found, breaks] = [/** @type {Entry[]} */ ([]), [NOTHING]];
  let [sum, last, sumsSeveral] = [NOTHING, entries[0], false];
  // The last row may sum all the others, unless it names one of several books that has more rows.
  const tail = entries.findLast(({ amount }) => amount);
  const own = entries.filter((one) => isHeld(one) && one.book === tail?.book).length;
  const isInBook = own > 1 && own < entries.filter(isHeld).length;
  const end = isInBook && tail?.row.cells.includes(tail.book) ? undefined : tail;
  for (const one of entries) {
    if (one.book !== last.book && breaks.at(-1) !== sum) breaks.push(sum);
    const isOdd = !isHeld(one) || (WORD.test(one.symbol) && !WORD.test(last.symbol));
    const starts = breaks
      .slice(isOdd ? -BREAKS_TRIED : -1)
      .concat(isOdd || one === end ? NOTHING : []);
    const runs = one.amount && one.kind !== "cash" ? starts.map((start) => less(sum, start)) : [];
    const run = runs.find((some) =>
      isOdd ? isAny(one, some) : some.count >= least && isNet(one, some),
    );
    if (run) found.push(one);
    if (run && !isOdd && run.count > 1) sumsSeveral = true;
    if (isHeld(one) && !run && !known.has(one)) [sum, last] = [plus(sum, one), one];
    else if (breaks.at(-1) !== sum) breaks.push(sum);
  }
  return { found, sumsSeveral };
}

/**
 * The rows that equal the sum of their symbol's other rows: a book that only sums the others, and
 * within a book, or within whatever any column tells apart, a summary beside its lots.
 * @param {Entry[]} held
 */
function sumsOfSymbols(held) {
  const wholes = (/** @type {Entry[]} */ some) => {
    const sum = sumOf(some);
    return some.filter((one) => some.length > 1 && isNet({ amount: 2 * one.amount }, sum));
  };
  const symbols = split(held, ({ symbol }) => symbol).filter((some) => some.length > 1);
  const across = new Set(symbols.flatMap(wholes));
  const unbooked = symbols.map((some) => some.map((one) => ({ ...one, book: "" })));
  const inRuns = unbooked.flatMap((some) => [...sumsOfRuns(some, new Set(), false)]);
  const tiers = new Set(inRuns.map(({ row }) => row));
  const books = split(held, ({ book }) => book);
  // Of two books that mirror each other only one is the sum, and one equal row proves little.
  const odds = (/** @type {Entry[]} */ rows) => {
    const share = rows.filter((one) => across.has(one)).length / Math.max(rows.length, 2);
    return share && share + Number(TOTAL.test(rows[0].book));
  };
  const likeliest = books.filter((rows) => odds(rows) > 0.5).sort((a, b) => odds(a) - odds(b));
  const summing = books.filter((rows) => rows.every(({ row }) => tiers.has(row)));
  const found = new Set(books.length > 1 ? [...likeliest.slice(-1), ...summing].flat() : []);
  for (const one of held) if (one.row.cells.some((cell) => /^totals?$/i.test(cell))) found.add(one);
  const rest = held.filter((one) => !found.has(one));
  for (const rows of split(rest, ({ book, symbol }) => `${book}\n${symbol}`)) {
    for (let column = -1; rows.length > 1 && column < rows[0].row.cells.length; ++column) {
      const summaries = split(rows, ({ row }) => row.cells[column]).map((some) => wholes(some)[0]);
      if (!summaries.every(Boolean)) continue;
      for (const summary of summaries) found.add(summary);
      break;
    }
  }
  return found;
}

/** @param {Entry} one */
const isHeld = ({ kind, amount }) => amount !== 0 && (kind === "position" || kind === "cash");

/** @type {(entries: Entry[], keyOf: (one: Entry) => unknown) => Entry[][]} */
const split = (entries, keyOf) => [...groupBy(entries, keyOf).values()];

/** @type {(sum: Sum, one: Entry) => Sum} */
function plus({ long, short, cash, count }, { kind, amount }) {
  if (kind === "cash") return { long, short, cash: cash + amount, count: count + 1 };
  return {
    long: long + Math.max(amount, 0),
    short: short + Math.min(amount, 0),
    cash,
    count: count + 1,
  };
}

/** @type {(a: Sum, b: Sum) => Sum} */
function less(a, b) {
  const [long, short] = [a.long - b.long, a.short - b.short];
  return { long, short, cash: a.cash - b.cash, count: a.count - b.count };
}

/** @param {Entry[]} entries */
const sumOf = (entries) => entries.reduce(plus, NOTHING);

/**
 * Whether the amount is the net, with or without cash, of rows that may each have been rounded.
 * @type {(one: {amount: number}, sum: Sum, net?: number) => boolean}
 */
function isNet({ amount }, { long, short, cash, count }, net = long + short) {
  const slack = Math.min(Math.sqrt(count), Math.abs(amount) / 1000);
  return Math.abs(net - amount) <= slack || Math.abs(net + cash - amount) <= slack;
}

/** @type {(one: Entry, sum: Sum) => boolean} It is the net, gross, longs, shorts or cash. */
function isAny(one, sum) {
  const { long, short } = sum;
  return [long + short, long - short, long, short, -short, 0].some((net) => isNet(one, sum, net));
}
