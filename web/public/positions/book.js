// A positions file, read into signed values. Nothing under positions/ can make a request.

import { findLayout } from "./columns.js";
import { isAmbiguous, markOf, parseNumber } from "./numbers.js";
import { FileError, decode, rowsOf } from "./table.js";

/** @import { Layout } from "./columns.js" */
/** @import { Mark } from "./numbers.js" */
/** @import { Row } from "./table.js" */

/** @typedef {{long: number, short: number, net: number, gross: number, held: number}} Exposure */

export const MAX_FILE_BYTES = 20_000_000;

const TOTAL = /^(?:(?:grand|sub|account|portfolio)[ -]?)?totals?:?$/i;
const SIDES = { long: /^(?:l|long|b|buy)$/i, short: /^(?:s|short|sell|ss|sell short)$/i };

export class Book {
  /** @type {Map<string, number>} By symbol in upper case. Repeated symbols are netted. */
  values = new Map();
  /** How many rows repeated a symbol. */
  repeats = 0;
  /** @type {number[]} The lines of totals and notes. */
  ignored = [];

  /**
   * Throws FileError rather than guess at a number.
   * @param {Uint8Array} bytes
   */
  constructor(bytes) {
    const text = decode(bytes);
    const layout = findLayout(text);
    const { headings, amount, price } = layout;
    const rows = [];
    for (const row of rowsOf(text, layout.separator)) {
      if (row.line <= headings.line) continue;
      if (isAside(row, layout)) this.ignored.push(row.line);
      else rows.push(row);
    }
    if (rows.length === 0) throw new FileError("no positions follow the headings.", headings.line);

    /** The decimal mark. */
    this.mark = findMark(rows, layout);
    /** What the numbers were taken to mean. */
    this.meaning =
      price < 0
        ? `“${headings.cells[amount]}” is read as money, not shares`
        : `Value is “${headings.cells[amount]}” × “${headings.cells[price]}”`;
    for (const row of rows) {
      const value = valueOf(row, layout, this.mark);
      const symbol = row.cells[layout.symbol].toUpperCase();
      if (this.values.has(symbol)) this.repeats += 1;
      this.values.set(symbol, value + (this.values.get(symbol) ?? 0));
    }
    this.total = this.exposure([...this.values.keys()]);
  }

  /** @param {string} symbol */
  value(symbol) {
    return this.values.get(symbol.toUpperCase()) ?? 0;
  }

  /**
   * @param {string[]} members
   * @returns {Exposure} With `short` as a positive amount.
   */
  exposure(members) {
    let [long, short, held] = [0, 0, 0];
    for (const member of members) {
      const value = this.value(member);
      long += Math.max(value, 0);
      short += Math.max(-value, 0);
      if (value !== 0) held += 1;
    }
    return { long, short, net: long - short, gross: long + short, held };
  }
}

/**
 * Whether the row is a total, a sentence, or the headings again.
 * @param {Row} row
 * @param {Layout} layout
 */
function isAside({ cells }, { symbol, amount, headings }) {
  if (!cells[symbol]) return !cells[amount] || cells.some((cell) => TOTAL.test(cell));
  const isSentence = cells.length === 1 && /\S\s+\S+\s+\S/.test(cells[0]);
  return isSentence || TOTAL.test(cells[symbol]) || cells[symbol] === headings.cells[symbol];
}

/**
 * The first number that allows only one decimal mark decides for the whole file.
 * @param {Row[]} rows
 * @param {Layout} layout
 * @returns {Mark}
 */
function findMark(rows, { amount, price, separator }) {
  for (const { cells } of rows) {
    const mark = markOf(cells[amount] ?? "") ?? markOf(cells[price] ?? "");
    if (mark) return mark;
  }
  if (separator === ",") return ".";
  const unclear = rows.find(({ cells }) => isAmbiguous(cells[price] ?? ""));
  if (unclear) {
    const cause = `the price ${unclear.cells[price]} could hold thousands or decimals.`;
    throw new FileError(`${cause} Write it with two or four decimals.`, unclear.line);
  }
  // Amounts with exactly three digits after every mark are in thousands.
  return rows.some(({ cells }) => cells[amount]?.includes(".")) ? "," : ".";
}

/**
 * @param {Row} row
 * @param {Layout} layout
 * @param {Mark} mark
 */
function valueOf({ cells, line }, { headings, symbol, amount, price, side }, mark) {
  if (cells.length > headings.cells.length) {
    const cause = `${cells.length} cells, but ${headings.cells.length} columns.`;
    throw new FileError(`${cause} Put quotes around a cell that holds the separator.`, line);
  }
  if (!cells[symbol]) throw new FileError("there is an amount but no symbol.", line);
  const number = (/** @type {number} */ column) => {
    const text = cells[column];
    if (!text) throw new FileError(`“${headings.cells[column]}” is empty.`, line);
    const value = parseNumber(text, mark);
    if (value !== null) return value;
    const why = markOf(text)
      ? `does not use “${mark}” for decimals, as others do`
      : "is not a number";
    throw new FileError(`“${text}” ${why}.`, line);
  };
  const unit = price < 0 ? 1 : number(price);
  if (unit < 0) throw new FileError("the price is negative; put the sign on the shares.", line);
  const value = number(amount) * unit;
  const direction = cells[side];
  if (!direction) return value;
  if (SIDES.short.test(direction)) return -Math.abs(value);
  if (SIDES.long.test(direction) && value >= 0) return value;
  throw new FileError(
    `the side “${direction}” does not fit ${cells[amount]}; use Long or Short.`,
    line,
  );
}
