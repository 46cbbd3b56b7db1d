// Lists of symbols as people paste or save them. docs/list-views.md has the rules.

const SEPARATORS = ",;\t|";
const HEADING = /^((ticker[ _]?)?symbols?|tickers?|instruments?|security|securities)$/i;
/** These count only in the first row, and not in capitals, since SYM is a symbol. */
const SHORT_HEADING = /^([Ss]ym|[Cc]odes?|[Ss]tocks?|[Nn]ames?|[Rr]ic)$/;

/**
 * @param {string} text
 * @returns {string[]} Sorted, and each once.
 */
export function parseList(text) {
  const plain = text
    .replace(/[\ufeff\u200b]/g, "")
    .replace(/[“”]/g, '"')
    .replace(/[‘’]/g, "'")
    .replaceAll("\u00a0", " ")
    .replaceAll("\r", "\n")
    .replace(/^[ \n]*\[([^]*)\][ \n]*$/, "$1")
    .replace(/^[ \n]*([^:]*):/, (all, label) => (HEADING.test(label) ? "" : all));
  const lines = plain
    .split("\n")
    .filter((line) => cellsOf(line).some(Boolean) && !line.startsWith("# "));
  return [...new Set(symbolsIn(lines))].filter(Boolean).sort();
}

/**
 * Text that `parseList` reads as just these symbols.
 * @param {string[]} symbols
 */
export function formatList(symbols) {
  const lines = symbols.map((one) =>
    /^[\w.-]+$/.test(one) ? one : `"${one.replaceAll('"', '""')}"`,
  );
  const hasHeading = symbols.some((one) => HEADING.test(one) || SHORT_HEADING.test(one));
  return (hasHeading ? ["Symbol", ...lines] : lines).join("\n");
}

/** @param {string[]} lines */
function symbolsIn(lines) {
  for (const [at, line] of lines.entries()) {
    const row = cellsOf(line);
    let column = row.findIndex((cell) => HEADING.test(cell));
    if (column < 0 && at === 0) column = row.findIndex((cell) => SHORT_HEADING.test(cell));
    if (column < 0) continue;
    const below = lines.slice(at + 1);
    if (row.length === 1) return withoutHeading(below);
    if (lines.length === 1) return row.filter((_, other) => other !== column);
    const used = [...SEPARATORS].filter((one) => line.includes(one)).join("") || SEPARATORS;
    return below.map((other) => cellsOf(other, used)[column]);
  }
  return withoutHeading(lines);
}

/** @param {string[]} lines */
function withoutHeading(lines) {
  const rows = lines.map((line) => cellsOf(line));
  if (rows.length === 1 && rows[0][0] === lines[0].trim()) return lines[0].split(" ");
  const isInCapitals = (/** @type {string} */ cell) => /[A-Z]/.test(cell) && !/[a-z]/.test(cell);
  const columns = (rows.length > 1 ? rows[0] : [])
    .map((_, column) => rows.map((row) => row[column]))
    .filter((cells) => cells.every((cell) => cell !== undefined));
  const isTable = columns.some((cells) => !cells.some(isInCapitals));
  return (isTable && columns.find((cells) => cells.every(isInCapitals))) || rows.flat();
}

/** @param {string} line */
function cellsOf(line, separators = SEPARATORS) {
  const cell = `(?=.) *(?:=?"((?:[^"]|"")*)"|'([^']*)'|([^${separators}]*)) *[${separators}]?`;
  return [...line.matchAll(new RegExp(cell, "g"))].map(([, double, single, bare]) =>
    (double?.replaceAll('""', '"') ?? single ?? bare).trim(),
  );
}
