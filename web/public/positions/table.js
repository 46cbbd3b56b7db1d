// From a file's bytes to rows of cells.

/** @typedef {{line: number, cells: string[]}} Row */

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

export const SEPARATORS = ["\t", ";", "|", ","];

/**
 * UTF-8, UTF-16 with a byte order mark, or else the Windows code page that spreadsheets save.
 * @param {Uint8Array} bytes
 */
export function decode(bytes) {
  const startsWith = (/** @type {number[]} */ ...mark) => mark.every((b, i) => bytes[i] === b);
  if (startsWith(0x50, 0x4b, 3, 4) || startsWith(0xd0, 0xcf, 0x11, 0xe0)) {
    throw new FileError("This is a workbook. Save the sheet as CSV and load that.");
  }
  if (startsWith(0xff, 0xfe)) return new TextDecoder("utf-16le").decode(bytes);
  if (startsWith(0xfe, 0xff)) return new TextDecoder("utf-16be").decode(bytes);
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return new TextDecoder("windows-1252").decode(bytes);
  }
}

/**
 * Cells are trimmed, and empty rows and empty last cells left out. A quote that does not enclose
 * a whole cell is an ordinary character.
 * @param {string} text
 * @param {string} separator
 * @returns {Generator<Row>}
 */
export function* rowsOf(text, separator) {
  const quoted = `"((?:[^"]|"")*)"`;
  const cell = new RegExp(`(?: *=?${quoted} *|([^${separator}\n]*))([${separator}\n]|$)`, "g");
  /** @type {Row} */
  let row = { line: 1, cells: [] };
  let line = 1;
  for (const [all, inQuotes, bare, end] of text.replace(/\r\n?/g, "\n").matchAll(cell)) {
    row.cells.push((bare ?? inQuotes.replaceAll('""', '"')).trim());
    line += all.split("\n").length - 1;
    if (end === separator) continue;
    while (row.cells.at(-1) === "") row.cells.pop();
    if (row.cells.length > 0) yield row;
    row = { line, cells: [] };
  }
}
