// Turns a sheet's rows into positions, under the choices that the user has seen.

import { BY_SIGNS, NONE, POINT } from "./choices.js";
import { currencyOf, markOf, parseNumber } from "./numbers.js";
import { isSideWord, sideOf } from "./sides.js";
import { FileError } from "./table.js";
import { Sums, rowKind } from "./totals.js";

/** @import { Choices } from "./choices.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Position
 * @property {number} line
 * @property {string} symbol In upper case.
 * @property {number} value Negative for a short.
 * @property {string} book "" unless books are kept apart.
 * @property {string} currency "" unless currencies are kept apart.
 */

/** @typedef {{positions: Position[], leftOut: Row[]}} Reading */

/**
 * Throws FileError rather than guess at a number.
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @returns {Reading}
 */
export function readPositions(sheet, choices) {
  const totals = findTotals(sheet, choices);
  const rows = sheet.rows.filter((row) => !totals.has(row));
  if (rows.length === 0) throw new FileError("Every row is a total or a note.");
  return { positions: rows.map((row) => positionOf(row, sheet, choices)), leftOut: [...totals] };
}

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @returns {Set<Row>} The asides, and the doubtful rows that sum the rows next to them or all rows.
 */
function findTotals(sheet, choices) {
  const all = new Sums();
  let run = new Sums();
  /** @type {{row: Row, kind: string, above: Sums, below: Sums}[]} */
  const breaks = [];
  let above = run;
  for (const row of sheet.rows) {
    const kind = rowKind(row, sheet, choices);
    if (kind === "position") {
      const amount = amountOf(row, sheet, choices);
      for (const sums of [all, run]) sums.add(amount);
      above = run;
    } else {
      if (run.count > 0) run = new Sums();
      breaks.push({ row, kind, above, below: run });
    }
  }
  const totals = breaks.filter(({ row, kind, above, below }) => {
    if (kind === "aside" || !row.cells[choices.amount]) return true;
    const amount = numberIn(row, choices.amount, sheet, choices);
    return [above, below, all].some((sums) => sums.explain(amount));
  });
  return new Set(totals.map(({ row }) => row));
}

/**
 * @param {Row} row
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @returns {Position}
 */
function positionOf(row, sheet, choices) {
  const { cells, line } = row;
  const { symbol, amount, price, factor, scale, book, currency } = choices;
  if (!cells[symbol]) {
    const cause = `${cells[amount]} has no symbol, and is not the sum of other rows.`;
    throw new FileError(`${cause} Give it a symbol, or write Total there.`, line);
  }
  const [unit, times] = [price, factor].map((column) =>
    column === NONE ? 1 : numberIn(row, column, sheet, choices),
  );
  if (unit < 0) throw new FileError("the price is negative; put the sign on the shares.", line);
  const money = cells[price === NONE ? amount : price];
  const named = currency === BY_SIGNS ? currencyOf(money) : cells[currency]?.toUpperCase();
  return {
    line,
    symbol: cells[symbol].toUpperCase(),
    value: amountOf(row, sheet, choices) * unit * times * scale,
    book: book === NONE ? "" : cells[book] || "No book",
    currency: currency === NONE ? "" : named || "No currency",
  };
}

/**
 * The row's amount, negative if it is a short.
 * @param {Row} row
 * @param {Sheet} sheet
 * @param {Choices} choices
 */
function amountOf(row, sheet, choices) {
  const { cells, line } = row;
  if (cells.length > sheet.headings.length) {
    const cause = `${cells.length} cells, but ${sheet.headings.length} columns.`;
    throw new FileError(`${cause} Put quotes around a cell that holds the separator.`, line);
  }
  const amount = numberIn(row, choices.amount, sheet, choices);
  const text = cells[choices.side] ?? "";
  const side = sideOf(text);
  if (amount === 0) return 0;
  if (side === null) throw new FileError(`the side “${text}” is neither Long nor Short.`, line);
  if (side > 0 && amount < 0 && isSideWord(text)) {
    const cause = `the side “${text}” does not fit ${cells[choices.amount]}.`;
    throw new FileError(`${cause} Correct it, or take the side from the value's sign.`, line);
  }
  return side === 0 ? amount : side * Math.abs(amount);
}

/**
 * @param {Row} row
 * @param {number} column
 * @param {Sheet} sheet
 * @param {Choices} choices
 */
function numberIn({ cells, line }, column, { headings }, { decimals }) {
  const text = cells[column];
  if (!text) throw new FileError(`“${headings[column].text}” is empty.`, line);
  const mark = decimals === POINT ? "." : ",";
  const value = parseNumber(text, mark);
  if (value !== null) return value;
  const why = markOf(text) ? `does not use “${mark}” for decimals` : "is not a number";
  throw new FileError(`“${text}” ${why}.`, line);
}
