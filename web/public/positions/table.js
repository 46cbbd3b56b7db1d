// From a file's text to rows of cells.

import dsvFormat from "../vendor/dsv.js";

/** @typedef {{id: string, line: number, cells: string[]}} Row Tables side by side share lines. */

/** A file that cannot be read. The message is for the user. */
export class FileError extends Error {
  /**
   * @param {string} cause
   * @param {number} [line]
   */
  constructor(cause, line) {
    super(line === undefined ? cause : `Line ${line}: ${cause}`);
  }
}

/**
 * Cells are trimmed, and empty rows and empty last cells left out.
 * @param {string} text With "\n" at the end of each line.
 * @param {string} separator
 * @returns {Row[]}
 */
export function rowsOf(text, separator) {
  // The library takes a quote only as a cell's first and last character. People type spaces around
  // them and quote a name's first word, and spreadsheets write ="007" to keep text as text.
  const tidy = text
    .replace(new RegExp(`(^|[${separator}]) *=?"`, "gm"), '$1"')
    .replace(new RegExp(`" +(?=[${separator}]|$)`, "gm"), '"')
    .replace(new RegExp(`(^|[${separator}])"([^"${separator}\n]+)"(?= )`, "gm"), "$1$2");
  const rows = [];
  let line = 1;
  for (const parsed of dsvFormat(separator).parseRows(tidy)) {
    const cells = parsed.map((cell) => cell.trim());
    while (cells.at(-1) === "") cells.pop();
    if (cells.length > 0) rows.push({ id: String(line), line, cells });
    line += parsed.join("").split("\n").length;
  }
  return rows;
}
