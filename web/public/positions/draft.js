// A file on its way to being used: its tables, and what the user has said of them.

import { unitsIn } from "./headings.js";
import { UNREADABLE, currencyOf, signOf } from "./numbers.js";
import { readSheets } from "./sheet.js";

/** @import { Choices } from "./columns.js" */
/** @import { Answers, Ticks } from "./reading.js" */
/** @import { Sheet } from "./sheet.js" */

/**
 * @typedef {object} Source What is stored of a draft.
 * @property {string} bytes The file, a character for each byte, or "" if it is too large to remember.
 * @property {string} encoding
 * @property {number} [table] Which of its tables, if that has been chosen.
 * @property {Partial<Choices>} picked
 * @property {Answers} answers
 * @property {Ticks} ticks
 */

/**
 * It is replaced, and never changed. `western` is the same file decoded as Windows-1252.
 * @typedef {Source & {file: File, loaded: number, sheets: Sheet[], western: Sheet[]}} Draft
 */

/** @typedef {Record<string, Pick<Source, "encoding" | "picked" | "answers">>} Layouts By their keys. */

const MAX_LAYOUTS = 100;

/**
 * Tables have one layout if they have the same separator, headings and titles that speak of a unit.
 * @param {Sheet} sheet
 */
export function layoutOf({ separator, headings, titles }) {
  return JSON.stringify([separator, headings.map(({ text }) => text), unitsIn(titles)]);
}

/**
 * Remembers the columns and the words for sides. What was said of rows holds for one file only, and
 * so does everything about a file without headings.
 * @type {(layouts: Layouts, draft: Draft, choices: Choices) => Layouts}
 */
export function withLayout(layouts, { sheets, table = 0, encoding, answers }, picked) {
  if (sheets[table].bare) return layouts;
  const sides = Object.entries(answers).filter(([key]) => key.startsWith("side:"));
  const layout = { encoding, picked, answers: Object.fromEntries(sides) };
  const key = layoutOf(sheets[table]);
  const others = Object.entries(layouts).filter(([other]) => other !== key);
  return Object.fromEntries([...others, [key, layout]].slice(-MAX_LAYOUTS));
}

/**
 * Throws FileError if the file is not a table.
 * @param {File} file
 * @param {Layouts} layouts
 * @returns {Promise<Omit<Draft, "bytes" | "loaded">>} With the columns of its layout, if confirmed.
 */
export async function begin(file, layouts) {
  const decoded = await decode(file, "utf-8");
  const { sheets, western } = decoded;
  const known = [...sheets.keys()].flatMap((table) => {
    const [plain, other] = [sheets, western].map(
      (some) => some[table] && layouts[layoutOf(some[table])],
    );
    return plain || other ? [{ table, ...(plain ?? other) }] : [];
  });
  if (known.length !== 1) return { ...decoded, picked: {}, answers: {}, ticks: {} };
  if (sheets === western || known[0].encoding === "utf-8") {
    return { ...known[0], ...decoded, ticks: {} };
  }
  return { ...decoded, ...known[0], sheets: western, ticks: {} };
}

/**
 * @param {File} file
 * @param {string} encoding
 */
export async function decode(file, encoding) {
  const text = await textOf(file, encoding);
  const sheets = readSheets(text);
  const isWhole = !text.includes(UNREADABLE);
  const western = isWhole ? sheets : readSheets(await textOf(file, "windows-1252"));
  return { file, encoding, sheets, western };
}

/**
 * Whether characters that are not UTF-8 may be minus signs, or the signs of several currencies.
 * @type {(draft: Pick<Draft, "sheets" | "western" | "table">, choices: Choices) => boolean}
 */
export function hasUnreadableSigns({ sheets, western, table = 0 }, { amount, shorts, price }) {
  return [amount, shorts, price].some((at) => {
    const [cells, others] = [sheets, western].map((some) =>
      (some[table]?.rows ?? []).map((row) => row.cells[at] ?? "").filter((cell) => /\d/.test(cell)),
    );
    if (!cells.some((cell) => currencyOf(cell).includes(UNREADABLE))) return false;
    const mixes = (/** @type {string[]} */ some) => new Set(some.map(currencyOf)).size > 1;
    return mixes(cells) || mixes(others) || cells.map(signOf).join() !== others.map(signOf).join();
  });
}

/**
 * A byte order mark overrules the encoding, which is how UTF-16 is read.
 * @type {(file: File, encoding: string) => Promise<string>}
 */
function textOf(file, encoding) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file, encoding);
  });
}
