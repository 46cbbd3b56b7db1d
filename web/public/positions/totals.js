// Tells a sheet's totals, notes and cash from its positions.

import { groupBy } from "../model/group-by.js";
import { CURRENCY_CODES } from "./headings.js";
import { isNumber } from "./numbers.js";

/** @import { Row } from "./table.js" */
/** @import { Sheet } from "./sheet.js" */

const ENDS_IN_TOTAL = /(?:^|\s)(?:(?:grand|sub)-?)?totals?:?$/i;
const TOTAL_WORD =
  "(?:(?:sub)?totals?|sum|grand|net|gross|longs?|shorts?|exposure|market|value|portfolio|positions?)";
const ONLY_TOTAL_WORDS = new RegExp(`^${TOTAL_WORD}(?:[ -]${TOTAL_WORD})+:?$`, "i");
const SENTENCE = /\S\s+\S+\s+\S/;
/** NET is a ticker and Total SA a company, so these are totals only if their amounts say so. */
const MAYBE_TOTAL = /^(?:Net|Gross|Sum|Longs?|Shorts?):?$|^(?:[Ss]ub-?)?(?:[Tt]otal|TOTAL)[\s:(]/;
/** It is the commonest label of a total, and a ticker too. */
const JUST_TOTAL = /^total$/i;
const CASH = /(?:^|[^a-z])cash(?:$|[^a-z])/i;
const CURRENCIES = new Set(CURRENCY_CODES.split(" "));
/** A word as one writes a name, and no ticker. */
const WORD = /\p{Lu}\p{Ll}{2}/u;

/** @param {string} text */
const isTotalLabel = (text) => ENDS_IN_TOTAL.test(text) || ONLY_TOTAL_WORDS.test(text);

/**
 * What a row is, as far as its words tell. Only its symbol can make it anything but a position: a
 * book may have any name.
 * @param {Row} row
 * @param {Sheet} sheet
 * @param {{symbol: number, amount: number}} columns
 * @returns {"position" | "aside" | "maybe total" | "cash"} An aside is a total, a note or the
 *   headings again.
 */
export function rowKind({ cells }, { headings }, { symbol, amount }) {
  const label = cells[symbol];
  if (!label) {
    if (!cells[amount]) return "aside";
    if (cells.some((cell) => CASH.test(cell))) return "cash";
    return cells.some((cell) => ENDS_IN_TOTAL.test(cell)) ? "aside" : "maybe total";
  }
  if (JUST_TOTAL.test(label)) return "maybe total";
  const isSentence = cells.length === 1 && SENTENCE.test(cells[0]);
  if (isSentence || isTotalLabel(label) || label === headings[symbol].text) return "aside";
  if (MAYBE_TOTAL.test(label)) return "maybe total";
  if (label.endsWith(":")) return "aside";
  return CASH.test(label) || CURRENCIES.has(label) ? "cash" : "position";
}

/**
 * @param {Sheet} sheet
 * @param {{symbol: number, amount: number}} columns
 * @param {(row: Row) => number | null} amountOf Negative for a short, and null if it is unreadable.
 * @returns {{sure: Row[], doubtful: Row[]}} The rows that are totals or notes, and those with a
 *   symbol that could as well be totals.
 */
export function findTotals(sheet, columns, amountOf) {
  const all = new Sums();
  let run = new Sums();
  let above = run;
  /** @type {{row: Row, kind: string, around: Sums[]}[]} */
  const breaks = [];
  for (const row of sheet.rows) {
    const kind = rowKind(row, sheet, columns);
    if (kind === "position" || kind === "cash") {
      for (const sums of [all, run]) sums.add(amountOf(row) ?? 0);
      above = run;
    } else {
      if (run.count > 0) run = new Sums();
      breaks.push({ row, kind, around: [above, run, all] });
    }
  }
  /** @type {Row[]} */
  const sure = [];
  const rows = sheet.rows.filter((row) => rowKind(row, sheet, columns) === "position");
  const doubtful = [totalsOfSymbols, namedTotals].flatMap((find) => find(rows, columns, amountOf));
  /** @type {Row[]} Those with no symbol that only equal one row. */
  const copies = [];
  let lacksSymbols = false;
  for (const { row, kind, around } of breaks) {
    const label = row.cells[columns.symbol] ?? "";
    const summed = Math.max(...around.map((sums) => sums.explain(amountOf(row))));
    // Two positions are often of one size, so equalling a single row proves little.
    const words = row.cells.filter((cell) => cell && !isNumber(cell));
    const isSum = summed > 1 || (summed === 1 && words.every(isTotalLabel));
    if (kind === "aside" || !row.cells[columns.amount]) sure.push(row);
    else if (isSum) (label || summed > 1 ? sure : copies).push(row);
    else if (!label) lacksSymbols = true;
    else if (summed === 1 || JUST_TOTAL.test(label)) doubtful.push(row);
  }
  // Where a symbol is named only once, its second row may happen to equal its first.
  return { sure: lacksSymbols ? sure : sure.concat(copies), doubtful };
}

/**
 * A sheet may sum each symbol over its books, in a row whose book is Total or the like. Such a
 * row is suspect if that is the cell's only word, or if all the rows with that name are such sums.
 * @param {Row[]} rows
 * @param {{symbol: number}} columns
 * @param {(row: Row) => number | null} amountOf
 */
function totalsOfSymbols(rows, columns, amountOf) {
  const nameOf = (/** @type {Row} */ { cells }) => cells.find((cell) => ENDS_IN_TOTAL.test(cell));
  const symbolOf = (/** @type {Row} */ { cells }) => cells[columns.symbol].toUpperCase();
  const byName = groupBy(rows, nameOf);
  const bySymbol = groupBy(byName.get(undefined) ?? [], symbolOf);
  const isSum = (/** @type {Row} */ row) => {
    const sums = new Sums();
    for (const other of bySymbol.get(symbolOf(row)) ?? []) sums.add(amountOf(other) ?? 0);
    return sums.explain(amountOf(row)) > 0;
  };
  return [...byName].flatMap(([name, named]) => {
    const isBare = /^(?:grand|sub)?[ -]?totals?:?$/i.test(name ?? "");
    return name && (isBare || named.every(isSum)) ? named : [];
  });
}

/**
 * A word among the tickers, such as a book's name or Total in another language, is suspect if its
 * amount is the sum of the tickers above or below it.
 * @param {Row[]} rows
 * @param {{symbol: number}} columns
 * @param {(row: Row) => number | null} amountOf
 */
function namedTotals(rows, { symbol }, amountOf) {
  const isNamed = (/** @type {Row} */ row) => WORD.test(row.cells[symbol]);
  const named = rows.filter(isNamed);
  if (named.length === 0) return [];
  const [all, runs] = [new Sums(), [new Sums()]];
  for (const row of rows) {
    if (isNamed(row)) runs.push(new Sums());
    else for (const sums of [all, runs[runs.length - 1]]) sums.add(amountOf(row) ?? 0);
  }
  return named.filter((row, at) =>
    [runs[at], runs[at + 1], all].some((sums) => sums.explain(amountOf(row)) > 1),
  );
}

/** The sums of a column over some rows. */
class Sums {
  #long = { sum: 0, count: 0 };
  #short = { sum: 0, count: 0 };

  get count() {
    return this.#long.count + this.#short.count;
  }

  /** @param {number} amount Negative for a short. */
  add(amount) {
    const side = amount < 0 ? this.#short : this.#long;
    side.sum += Math.abs(amount);
    side.count += 1;
  }

  /**
   * Whether a sheet could give this as the net, gross, long or short total of these rows, each of
   * which it may have rounded to a whole number.
   * @param {number | null} amount
   * @returns {number} How many rows it would be the sum of, or 0.
   */
  explain(amount) {
    if (amount === null) return 0;
    const [long, short, count] = [this.#long, this.#short, this.count];
    const slack = Math.min(count / 2, (long.sum + short.sum) / 100);
    const both = [long.sum - short.sum, long.sum + short.sum].map((sum) => ({ sum, count }));
    const fits = (/** @type {{sum: number}} */ { sum }) =>
      Math.abs(Math.abs(sum) - Math.abs(amount)) <= slack;
    return [...both, long, short].find(fits)?.count ?? 0;
  }
}
