// Finds the heading row of a positions file, and what its columns mean.

import { parseNumber } from "./numbers.js";
import { FileError, SEPARATORS, rowsOf } from "./table.js";

/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Layout Columns count from 0, and are -1 if absent.
 * @property {string} separator
 * @property {Row} headings Line 0 if the file has none.
 * @property {number} symbol
 * @property {number} amount A value, or with a price, a number of shares.
 * @property {number} price
 * @property {number} side
 */

const MAX_TITLE_ROWS = 50;

// In each list the earlier heading wins.
const SYMBOL = [
  "symbol",
  "ticker",
  "tickersymbol",
  "sym",
  "instrument",
  "code",
  "security",
  "stock",
];
const VALUE = [
  "netexposure",
  "exposure",
  "marketvalue",
  "mktvalue",
  "mktval",
  "mv",
  "netvalue",
].concat(["currentvalue", "positionvalue", "value", "notional"]);
const SHARES = ["quantity", "qty", "shares", "units"];
const EITHER = ["position", "netposition", "pos", "net", "holding", "amount", "size"];
const PRICE = [
  "lastprice",
  "marketprice",
  "currentprice",
  "markprice",
  "price",
  "last",
  "mark",
].concat(["closeprice", "close", "px"]);
const SIDE = ["side", "longshort", "ls", "direction"];

/**
 * @param {string} text
 * @returns {Layout}
 */
export function findLayout(text) {
  const starts = SEPARATORS.map((separator) => ({ separator, rows: firstRows(text, separator) }));
  /** @type {Row | undefined} */
  let incomplete;
  for (const { separator, rows } of starts) {
    for (const row of rows.filter(({ cells }) => cells.length > 1 && find(cells, SYMBOL) >= 0)) {
      const columns = columnsOf(row);
      if (columns) return { separator, headings: row, ...columns };
      incomplete ??= row;
    }
  }
  if (incomplete) {
    throw new FileError("no column is headed Value, or Shares and Price.", incomplete.line);
  }
  const bare = starts.find(({ rows }) => rows.length > 0 && isPosition(rows[0]));
  if (!bare) {
    const cause = "expected headings such as Symbol and Value, or a symbol and its value.";
    throw new FileError(cause, starts[0].rows[0]?.line ?? 1);
  }
  const headings = { line: 0, cells: ["symbol", "second column"] };
  return { separator: bare.separator, headings, symbol: 0, amount: 1, price: -1, side: -1 };
}

/**
 * @param {string} text
 * @param {string} separator
 */
function firstRows(text, separator) {
  const rows = [];
  for (const row of rowsOf(text, separator)) {
    if (rows.push(row) > MAX_TITLE_ROWS) break;
  }
  return rows;
}

/** @param {Row} row */
function columnsOf({ cells, line }) {
  const known = { symbol: find(cells, SYMBOL), side: find(cells, SIDE), price: -1 };
  const [value, shares, either, price] = [VALUE, SHARES, EITHER, PRICE].map((names) =>
    find(cells, names),
  );
  if (value >= 0) return { ...known, amount: value };
  if (shares >= 0 && price >= 0) return { ...known, amount: shares, price };
  if (shares >= 0) {
    const cause = `“${cells[shares]}” counts shares, and exposure needs money.`;
    throw new FileError(`${cause} Add a Value or a Price column.`, line);
  }
  return either >= 0 ? { ...known, amount: either, price } : null;
}

/**
 * Case, punctuation and a unit, as in "Market Value (USD)", do not count.
 * @param {string[]} cells
 * @param {string[]} names
 */
function find(cells, names) {
  const headings = cells.map((cell) =>
    cell.toLowerCase().replace(/\(.*\)|\[.*\]|[\s_](usd|eur|gbp|chf|jpy)$|[^a-z]/g, ""),
  );
  return names.map((name) => headings.indexOf(name)).find((column) => column >= 0) ?? -1;
}

/** @param {Row} row */
function isPosition({ cells }) {
  return cells.length === 2 && (parseNumber(cells[1], ".") ?? parseNumber(cells[1], ",")) !== null;
}
