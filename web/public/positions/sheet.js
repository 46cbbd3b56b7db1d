// A positions file as tables: its separator, each row of headings and the rows below that.

import { groupBy } from "../model/group-by.js";
import { AMOUNTS, readHeading } from "./headings.js";
import { isNumber } from "./numbers.js";
import { FileError, rowsOf } from "./table.js";

/** @import { Heading } from "./headings.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Sheet
 * @property {string} name What tells it from the file's other tables.
 * @property {string} separator
 * @property {boolean} bare The file has no headings, so they are made up.
 * @property {Heading[]} headings
 * @property {Row[]} titles The rows above the headings.
 * @property {Row[]} rows The rows below them.
 */

const SEPARATORS = ["\t", ";", "|", ","];
/** The separator is looked for in this many characters, and this many rows. */
const [START_LENGTH, START_ROWS] = [100_000, 50];

/**
 * @param {string} content
 * @returns {Sheet[]} The tables to choose from. Those under the same headings are one.
 */
export function readSheets(content) {
  if (content.startsWith("PK\x03\x04") || content.slice(0, 16).includes("\0")) {
    throw new FileError("It is a workbook, or not text. Save the sheet as CSV and load that.");
  }
  const text = content.replace(/\r\n?/g, "\n");
  const { separator, first } = findTable(text.slice(0, START_LENGTH));
  const all = rowsOf(text, separator);
  // A quote that is never closed would hide the lines after it inside one cell.
  const long = all.find(({ cells }) => cells.some((cell) => cell.includes("\n")));
  if (long && text.split('"').length % 2 === 0) {
    throw new FileError("a quotation mark is not closed.", long.line);
  }
  /** @type {Map<string, Row>} */
  const heads = new Map();
  let head = /** @type {Row | undefined} */ (undefined);
  const tables = groupBy(all, (row, at) => {
    const key = row.cells.join().toLowerCase();
    if (!heads.has(key) && (row.line === first.line || isHead(row, all[at + 1])))
      heads.set(key, row);
    return (head = heads.get(key) ?? head);
  });
  const sheets = [...tables].flatMap(([top, rows]) => {
    if (!top) return [];
    const mayBePosition = top.cells.some(isNumber) && headingScore(top.cells) < 2;
    const bare = mayBePosition && !isDatedHead(top);
    const titles = all.slice(0, all.indexOf(top) + Number(mayBePosition && !bare));
    const upper = !mayBePosition && isUpperHalf(titles.at(-1), top) ? titles.pop()?.cells : [];
    const headings = top.cells.map((cell, at) =>
      readHeading((!bare && `${upper?.[at] ?? ""} ${cell}`.trim()) || `Column ${at + 1}`),
    );
    if (bare && headings.length === 2 && isNumber(top.cells[1])) {
      [headings[0].kind, headings[1].kind] = ["symbol", "value"];
    }
    const name = `Line ${top.line}: ${top.cells.join(", ")}`;
    const sheet = { name, separator, bare, headings, titles, rows: rows.slice(bare ? 0 : 1) };
    return sheet.rows.length > 0 ? [sheet] : [];
  });
  if (sheets.length === 0) throw new FileError("no positions follow the headings.", first.line);
  return sheets.map(stacked).concat(sheets.length > 1 ? together(sheets) : []);
}

/**
 * The first table starts at the row that looks most like headings. If none does, it starts at the
 * first of the commonest width, so that the user can still choose the columns.
 * @param {string} start
 */
function findTable(start) {
  const candidates = SEPARATORS.flatMap((separator) => {
    const rows = rowsOf(start, separator).slice(0, START_ROWS);
    return rows
      .filter(({ cells }) => cells.length > 1)
      .map((first) => {
        const alike = rows.filter(({ cells }) => cells.length === first.cells.length).length;
        const score = headingScore(first.cells);
        return { separator, first, rank: score > 1 ? score * START_ROWS : alike };
      });
  });
  if (candidates.length > 0) return candidates.sort((a, b) => b.rank - a.rank)[0];
  throw new FileError("It needs at least two columns: a symbol and its value.");
}

/** @type {(cells: string[]) => number} 2 for a heading of symbols, and 1 for one of amounts. */
function headingScore(cells) {
  const kinds = cells.map((cell) => readHeading(cell).kind);
  const hasAmounts = kinds.some((kind) => AMOUNTS.includes(kind));
  // Beside an amount, a heading as short as SYM or CODE is a ticker.
  const isPosition = !hasAmounts && cells.some(isNumber);
  const hasSymbols = cells.some(
    (cell, at) => kinds[at] === "symbol" && !(isPosition && /^([A-Z]{1,5}|[a-z]{1,5})$/.test(cell)),
  );
  return 2 * Number(hasSymbols) + Number(hasAmounts);
}

/** @type {(row: Row | undefined, top: Row) => boolean} Headings may take two rows. */
const isUpperHalf = (row, top) =>
  row?.line === top.line - 1 &&
  row.cells.length > 1 &&
  (row.cells.includes("") || row.cells.length === top.cells.length) &&
  !row.cells.some((cell) => /[\d:]/.test(cell));

/** @type {(row: Row) => boolean} As CODE and 2025 are, which could be a position too. */
const isDatedHead = ({ cells }) =>
  cells.some((cell) => readHeading(cell).kind === "symbol") &&
  cells.some((cell) => /^20[1-3]\d((0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])?)?$/.test(cell));

/** @type {(row: Row, next?: Row) => boolean} It has no number, and has words above numbers. */
function isHead({ cells }, next) {
  if (cells.length < 2 || cells.some((cell) => /\d/.test(cell) && isNumber(cell))) return false;
  const above = cells.filter((c, at) => /^\p{L}{3}/u.test(c) && isNumber(next?.cells[at] ?? ""));
  const score = headingScore(cells);
  return score === 3 || new Set(above).size + Math.sign(score) > 1;
}

/**
 * Tables side by side, whose headings repeat but for Long and Short, go one under another. A last
 * column has what told them apart.
 * @type {(sheet: Sheet) => Sheet}
 */
function stacked(sheet) {
  const texts = sheet.headings.map(({ text }) => text);
  const plain = texts.map((text) => text.replace(/longs?|shorts?|[\s.]\d$/gi, "").trim());
  const lead = plain.findIndex((text, at) => plain.includes(text, at + 1));
  const width = plain.indexOf(plain[lead], lead + 1) - lead;
  const headings = plain.slice(0, lead + width).map((text) => readHeading(text || "Symbol"));
  const repeats = plain.slice(lead + width).every((text, at) => text === plain[lead + at]);
  const hasOwnSymbols = headings.slice(lead).some(({ kind }) => kind === "symbol");
  if (lead < 0 || width < 2 || !repeats || !hasOwnSymbols) return sheet;
  const starts = [...texts.keys()].filter((at) => at >= lead && (at - lead) % width === 0);
  const rows = starts.flatMap((start, index) => {
    const words = texts.slice(start, start + width);
    return sheet.rows.flatMap(({ line, cells }) => {
      const own = headings.map((_, at) => cells[at < lead ? at : at - lead + start] ?? "");
      const row = {
        id: `${line} ${start}`,
        line,
        cells: [...own, `${index + 1}: ${words.join(", ")}`],
      };
      return own.slice(lead).some(Boolean) ? [row] : [];
    });
  });
  return { ...sheet, headings: [...headings, readHeading("Table")], rows };
}

/** @type {(sheets: Sheet[]) => Sheet} Columns with the same heading are one. */
function together(sheets) {
  const texts = [...new Set(sheets.flatMap(({ headings }) => headings.map(({ text }) => text)))];
  const rows = sheets.flatMap(({ headings, rows }) => {
    const columns = texts.map((text) => headings.findIndex((heading) => heading.text === text));
    const moved = (/** @type {Row} */ { cells }) => columns.map((column) => cells[column] ?? "");
    return rows.map((row) => (row.cells.length === 1 ? row : { ...row, cells: moved(row) }));
  });
  rows.sort((a, b) => a.line - b.line);
  return { ...sheets[0], name: "All tables together", headings: texts.map(readHeading), rows };
}
