// Sheets in which a row does not stand alone: its book is named further up, or its value is in one
// of two columns. Each function gives what a plain sheet would have held.

import { isNumber, signOf } from "./numbers.js";
import { rowKind } from "./totals.js";

/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/** @typedef {{symbol: number, amount: number}} Columns */

/**
 * @param {Row} row
 * @param {number} column
 * @param {string} text
 * @returns {Row}
 */
function withCell({ line, cells }, column, text) {
  const length = Math.max(cells.length, column + 1);
  return { line, cells: Array.from({ length }, (_, at) => cells[at] ?? "").with(column, text) };
}

/**
 * Moves the shorts into the column of amounts, as negative numbers. A row with both becomes two.
 * @param {Sheet} sheet
 * @param {number} amount
 * @param {number} shorts It may be the same column, if that holds nothing else.
 * @returns {Sheet}
 */
export function withShorts(sheet, amount, shorts) {
  const rows = sheet.rows.flatMap((row) => {
    const [long, short] = [row.cells[amount] ?? "", row.cells[shorts] ?? ""];
    if (!short || signOf(short) === 0) return [long ? row : withCell(row, amount, short)];
    const negated = withCell(row, amount, signOf(short) === 1 ? short.replace(/^\+?/, "-") : short);
    // Beside an amount on the other side, a mark such as "n/a" means that there is none.
    if (shorts === amount || !signOf(long)) return [negated];
    return signOf(short) === null && !short.startsWith("#") ? [row] : [row, negated];
  });
  return { ...sheet, rows };
}

/**
 * @param {Sheet} sheet
 * @param {number} column
 * @returns {Map<Row, string>} Each row's cell, or if that is empty, the nearest above that is not.
 */
export function filledDown({ headings, rows }, column) {
  let last = "";
  return new Map(
    rows.map((row) => {
      const cell = row.cells[column];
      if (cell && cell !== headings[column].text) last = cell;
      return [row, last];
    }),
  );
}

/**
 * Whether the row could head a section: it has a text, and no position. It may give the section's sum.
 * @param {Row} row
 * @param {Sheet} sheet
 * @param {Columns} columns
 */
export function headsSection(row, sheet, columns) {
  const label = row.cells[columns.symbol] ?? "";
  if (label === sheet.headings[columns.symbol].text) return false;
  if (!row.cells[columns.amount]) return !label || row.cells.filter(Boolean).length === 1;
  const words = row.cells.filter((cell) => cell && !isNumber(cell));
  if (words.length === 0 || words.some((word) => /total|\bnet\b|gross/i.test(word))) return false;
  return label ? label.endsWith(":") : rowKind(row, sheet, columns) === "maybe total";
}

/**
 * @param {Sheet} sheet
 * @param {Columns} columns
 * @returns {Map<Row, string>} The name of each row's section. The first may stand above the headings.
 */
export function sectionsOf(sheet, columns) {
  const textOf = (/** @type {Row} */ { cells }) => {
    const hasSum = !cells[columns.symbol] && cells[columns.amount];
    return cells.filter((cell) => cell && !(hasSum && isNumber(cell))).join(" ");
  };
  let name = sheet.titles.map(textOf).at(-1) ?? "";
  let isInHeading = false;
  return new Map(
    sheet.rows.map((row) => {
      const heads = headsSection(row, sheet, columns);
      // A heading of several rows is all kept, as any of them may be what tells two books apart.
      if (heads) name = isInHeading ? `${name}, ${textOf(row)}` : textOf(row);
      isInHeading = heads && !/total:?$/i.test(name);
      return [row, name];
    }),
  );
}
