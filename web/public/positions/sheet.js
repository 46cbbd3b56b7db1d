// A positions file as a table: its separator, its row of headings and the rows below that.

import { readHeading } from "./headings.js";
import { isNumber } from "./numbers.js";
import { FileError, checkQuotes, rowsOf } from "./table.js";

/** @import { Heading } from "./headings.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Sheet
 * @property {string} separator
 * @property {Heading[]} headings Made up if the file has none.
 * @property {Row[]} titles The rows above the headings.
 * @property {Row[]} rows The rows below them.
 */

const SEPARATORS = ["\t", ";", "|", ","];
/** The headings are looked for in this many characters, and this many rows. */
const START_LENGTH = 100_000;
const MAX_TITLE_ROWS = 50;
const AMOUNTS = ["value", "loose value", "shares", "value or shares"];

/**
 * @param {string} content
 * @returns {Sheet}
 */
export function readSheet(content) {
  if (content.startsWith("PK\x03\x04") || content.slice(0, 16).includes("\0")) {
    throw new FileError("It is a workbook, or not text. Save the sheet as CSV and load that.");
  }
  const text = content.replace(/\r\n?/g, "\n");
  const { separator, first } = findTable(text.slice(0, START_LENGTH));
  const all = rowsOf(text, separator);
  checkQuotes(text, all);
  const bare = first.cells.some(isNumber) && headingScore(first) < 2;
  const rows = all.filter(({ line }) => (bare ? line >= first.line : line > first.line));
  if (rows.length === 0) throw new FileError("no positions follow the headings.", first.line);
  const headings = first.cells.map((cell, column) =>
    readHeading(bare || !cell ? `Column ${column + 1}` : cell),
  );
  if (bare && headings.length === 2 && isNumber(first.cells[1])) {
    [headings[0].kind, headings[1].kind] = ["symbol", "value"];
  }
  return { separator, headings, titles: all.filter(({ line }) => line < first.line), rows };
}

/**
 * The table starts at the row that looks most like headings. If none does, it starts at the first
 * of the commonest width, so that the user can still choose the columns.
 * @param {string} start
 * @returns {{separator: string, first: Row}}
 */
function findTable(start) {
  let [best, bestRank] = [/** @type {{separator: string, first: Row} | null} */ (null), 0];
  for (const separator of SEPARATORS) {
    const rows = rowsOf(start, separator).slice(0, MAX_TITLE_ROWS + 1);
    for (const first of rows.filter(({ cells }) => cells.length > 1)) {
      const alike = rows.filter(({ cells }) => cells.length === first.cells.length).length;
      const score = headingScore(first);
      const rank = score > 1 ? score * (MAX_TITLE_ROWS + 1) : alike;
      if (rank > bestRank) [best, bestRank] = [{ separator, first }, rank];
    }
  }
  if (best) return best;
  throw new FileError("It needs at least two columns: a symbol and its value.");
}

/**
 * @param {Row} row
 * @returns {number} 2 for a heading of symbols, and 1 for one of amounts.
 */
function headingScore({ cells }) {
  const kinds = cells.map((cell) => readHeading(cell).kind);
  return 2 * Number(kinds.includes("symbol")) + Number(kinds.some((k) => AMOUNTS.includes(k)));
}
