// Tells a sheet's totals and notes from its positions.

/** @import { Row } from "./table.js" */
/** @import { Sheet } from "./sheet.js" */

const ENDS_IN_TOTAL = /(?:^|\s)(?:(?:grand|sub)-?)?totals?:?$/i;
const TOTAL_WORD =
  "(?:(?:sub)?totals?|sum|grand|net|gross|longs?|shorts?|exposure|market|value|portfolio|positions?)";
const ONLY_TOTAL_WORDS = new RegExp(`^${TOTAL_WORD}(?:[ -]${TOTAL_WORD})+:?$`, "i");
const SENTENCE = /\S\s+\S+\s+\S/;
/** NET is a ticker and Total SA a company, so these are totals only if their amounts say so. */
const MAYBE_TOTAL = /^(?:Net|Gross|Sum|Longs?|Shorts?):?$|^(?:[Ss]ub-?)?(?:[Tt]otal|TOTAL)[\s:(]/;

/** @param {string} text */
export const isTotalLabel = (text) => ENDS_IN_TOTAL.test(text) || ONLY_TOTAL_WORDS.test(text);

/**
 * What a row is, as far as its words tell.
 * @param {Row} row
 * @param {Sheet} sheet
 * @param {{symbol: number, amount: number}} columns
 * @returns {"position" | "aside" | "maybe total"} An aside is a total, a note or the headings again.
 */
export function rowKind({ cells }, { headings }, { symbol, amount }) {
  const label = cells[symbol];
  if (!label) return !cells[amount] || cells.some(isTotalLabel) ? "aside" : "maybe total";
  const isSentence = cells.length === 1 && SENTENCE.test(cells[0]);
  const totalsBook = headings.some(
    ({ kind }, column) => (kind === "book" || kind === "side") && isTotalLabel(cells[column] ?? ""),
  );
  if (isSentence || totalsBook || isTotalLabel(label) || label === headings[symbol].text) {
    return "aside";
  }
  return MAYBE_TOTAL.test(label) ? "maybe total" : "position";
}

/** The sums of a column over some rows. */
export class Sums {
  long = 0;
  short = 0;
  count = 0;

  /** @param {number} amount Negative for a short. */
  add(amount) {
    this.long += Math.max(amount, 0);
    this.short += Math.max(-amount, 0);
    this.count += 1;
  }

  /**
   * Whether a sheet could give this as the net, gross, long or short total of these rows, each of
   * which it may have rounded to a whole number.
   * @param {number} amount
   */
  explain(amount) {
    const { long, short, count } = this;
    const slack = Math.min(count / 2, (long + short) / 100);
    const sums = [long - short, long + short, long, short];
    return count > 0 && sums.some((sum) => Math.abs(Math.abs(sum) - Math.abs(amount)) <= slack);
  }
}
