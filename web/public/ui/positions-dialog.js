import { counted, signed, whole } from "../model/format.js";
import { booksOf } from "../positions/book.js";
import { BY_SIGNS, COMMA, NONE, POINT, ROLES } from "../positions/choices.js";
import { hasUnreadableSigns, propose } from "../positions/choices.js";
import { UNREADABLE } from "../positions/numbers.js";
import { readPositions } from "../positions/reading.js";
import { readSheet } from "../positions/sheet.js";
import { FileError } from "../positions/table.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { unmatchedText } from "./unmatched.js";

/** @import { Choices, Role } from "../positions/choices.js" */
/** @import { Position, Reading } from "../positions/reading.js" */
/** @import { Sheet } from "../positions/sheet.js" */

/**
 * @typedef {object} Holdings What the user has accepted of a file.
 * @property {string} name
 * @property {number} loaded When, in Unix seconds.
 * @property {string} meaning How the file was read.
 * @property {Position[]} positions
 */

const MAX_FILE_BYTES = 20_000_000;
const PREVIEW_ROWS = 100;
const LEFT_OUT_NAMED = 6;

/** @type {Record<Role, [number, string][]>} The options of each choice that are not columns. */
const OPTIONS = {
  symbol: [],
  amount: [],
  price: [[NONE, "Nothing: the value is money"]],
  factor: [[NONE, "Nothing"]],
  scale: [
    [1, "Whole units"],
    [1e3, "Thousands"],
    [1e6, "Millions"],
    [1e9, "Billions"],
    [1e5, "Lakhs"],
    [1e7, "Crores"],
    [0.01, "Cents or pence"],
  ],
  side: [[NONE, "The value's sign"]],
  currency: [
    [NONE, "All values are in one"],
    [BY_SIGNS, "Apart, by their signs"],
  ],
  book: [[NONE, "One book"]],
  decimals: [
    [POINT, "1,234.50"],
    [COMMA, "1.234,50"],
  ],
};

/** Shows how a file will be read, with a preview and totals, and lets the user change that. */
export class PositionsDialog {
  #root = /** @type {HTMLDialogElement} */ (byId("columns"));
  #encoding = /** @type {HTMLSelectElement} */ (byId("choose-encoding"));
  #accept = /** @type {HTMLButtonElement} */ (byId("use-positions"));
  /** @type {{file: File, sheet: Sheet, western: Sheet} | undefined} */
  #source;
  /** @type {Partial<Choices>} */
  #picked = {};
  /** @type {Holdings | undefined} What accepting would give. */
  #holdings;
  /** @type {Map<string, string> | null} */
  #carried = null;

  /** @param {(holdings: Holdings) => void} accepted */
  constructor(accepted) {
    for (const role of ROLES) {
      const select = /** @type {HTMLSelectElement} */ (byId(`choose-${role}`));
      select.onchange = () => this.#pick(role, Number(select.value));
    }
    this.#encoding.onchange = () => this.#source && this.#read(this.#source.file);
    this.#accept.onclick = () => this.#holdings && accepted(this.#holdings);
  }

  /** Whether there is a file to go back to. */
  get hasFile() {
    return this.#source !== undefined;
  }

  /**
   * Throws FileError if the file is not a table.
   * @param {File} file
   */
  async load(file) {
    this.forget();
    if (file.size > MAX_FILE_BYTES) throw new FileError(`It is over ${MAX_FILE_BYTES / 1e6} MB.`);
    this.#encoding.selectedIndex = 0;
    // A copy, since a browser will not read a file again once it has been saved anew.
    await this.#read(new File([await file.arrayBuffer()], file.name));
    this.open();
  }

  open() {
    this.#draw();
    this.#root.showModal();
    const asked = this.#root.querySelector("[data-asked=true] select");
    (asked instanceof HTMLElement ? asked : this.#accept).focus();
  }

  forget() {
    this.#root.close();
    this.#source = this.#holdings = undefined;
    this.#picked = {};
  }

  /** @param {Map<string, string> | null} carried */
  show(carried) {
    if (carried === this.#carried) return;
    this.#carried = carried;
    if (this.#root.open) this.#draw();
  }

  /** @param {File} file */
  async #read(file) {
    const text = await textOf(file, this.#encoding.value);
    const sheet = readSheet(text);
    // This second reading is never used. It only tells whether to ask how the file was saved.
    const western = text.includes(UNREADABLE)
      ? readSheet(await textOf(file, "windows-1252"))
      : sheet;
    this.#source = { file, sheet, western };
    this.#draw();
  }

  /**
   * @param {Role} role
   * @param {number} choice
   */
  #pick(role, choice) {
    if (role === "amount") {
      // These answers were about another column.
      const { symbol, book } = this.#picked;
      this.#picked = { symbol, book };
    }
    this.#picked[role] = choice;
    this.#draw();
  }

  #draw() {
    if (!this.#source) return;
    const { file, sheet, western } = this.#source;
    const { choices, questions } = propose(sheet, this.#picked);
    const { symbol, amount, price } = choices;
    const unreadable =
      symbol !== undefined &&
      amount !== undefined &&
      hasUnreadableSigns(sheet, western, { symbol, amount, price });
    for (const role of ROLES) showChoice(role, sheet, choices[role], questions.get(role));
    const why = "Some values hold characters that are not UTF-8. How was the file saved?";
    showQuestion(this.#encoding, unreadable ? why : undefined);

    let [reading, error] = [/** @type {Reading | undefined} */ (undefined), ""];
    const settled = /** @type {Choices} */ (choices);
    try {
      if (questions.size === 0 && !unreadable) reading = readPositions(sheet, settled);
    } catch (thrown) {
      if (!(thrown instanceof FileError)) throw thrown;
      error = thrown.message;
    }
    this.#holdings = reading && {
      name: file.name,
      loaded: Math.floor(Date.now() / 1000),
      meaning: meaningOf(sheet, settled),
      positions: reading.positions,
    };
    this.#accept.disabled = !reading;
    setTexts(this.#root, { file: file.name, error });
    this.#showPreview(sheet, choices, reading);
    this.#showTotals(reading);
  }

  /**
   * @param {Sheet} sheet
   * @param {Partial<Choices>} choices
   * @param {Reading | undefined} reading
   */
  #showPreview({ headings, rows }, choices, reading) {
    const { symbol, amount, price, factor, side, currency, book } = choices;
    const used = new Set([symbol, amount, price, factor, side, currency, book]);
    const values = new Map(reading?.positions.slice(0, PREVIEW_ROWS).map((p) => [p.line, p.value]));
    const verdict = (/** @type {number} */ line) => {
      const value = values.get(line);
      return value === undefined ? (reading ? "left out" : "") : signed(value, whole);
    };
    const table = [
      ["Line", "Read as", ...headings.map(({ text }) => text)],
      ...rows.slice(0, PREVIEW_ROWS).map(({ line, cells }) => {
        return [String(line), verdict(line), ...headings.map((_, column) => cells[column] ?? "")];
      }),
    ];
    showTable(part(this.#root, "preview"), table, (column) => used.has(column - 2) && column > 1);
  }

  /** @param {Reading | undefined} reading */
  #showTotals(reading) {
    const books = booksOf(reading?.positions ?? []);
    const table = books.map(({ name, total: { held, long, short, net, gross } }) => {
      return [name, ...[held, long, short].map(whole), signed(net, whole), whole(gross)];
    });
    if (reading) table.unshift(["", "Symbols", "Long", "Short", "Net", "Gross"]);
    showTable(part(this.#root, "totals"), table, () => true);
    const leftOut = reading?.leftOut ?? [];
    const named = leftOut
      .slice(0, LEFT_OUT_NAMED)
      .map(({ line, cells }) => `line ${line} (${cells.filter(Boolean).join(" ")})`);
    if (leftOut.length > named.length) named.push(counted(leftOut.length - named.length, "other"));
    setTexts(this.#root, {
      "left-out": named.length > 0 ? `Left out as totals or notes: ${named.join(", ")}.` : "",
      unmatched: unmatchedText(
        books.filter(({ isWhole }) => isWhole),
        this.#carried,
      ),
    });
  }
}

/**
 * A byte order mark overrules the encoding, which is how UTF-16 is read.
 * @param {File} file
 * @param {string} encoding
 * @returns {Promise<string>}
 */
function textOf(file, encoding) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file, encoding);
  });
}

/**
 * @param {Role} role
 * @param {Sheet} sheet
 * @param {number | undefined} choice
 * @param {string | undefined} question
 */
function showChoice(role, { headings }, choice, question) {
  const select = /** @type {HTMLSelectElement} */ (byId(`choose-${role}`));
  const prefix = role === "currency" ? "Apart, by " : "";
  const columns = role === "scale" || role === "decimals" ? [] : headings;
  /** @type {(string | number)[][]} */
  const options = [...OPTIONS[role], ...columns.map(({ text }, column) => [column, prefix + text])];
  if (choice === undefined) options.unshift(["", question ? "Choose…" : ""]);
  reconcile(
    select,
    options,
    ([value]) => value,
    (option, [value, text]) => {
      setAttributes(option, { value });
      setText(option, String(text));
    },
  );
  select.value = String(choice ?? "");
  select.disabled = choice === undefined && !question;
  showQuestion(select, question);
}

/**
 * @param {HTMLSelectElement} select
 * @param {string | undefined} question
 */
function showQuestion(select, question) {
  const label = /** @type {HTMLElement} */ (select.parentElement);
  setAttributes(label, { "data-asked": question !== undefined });
  setText(part(label, "question"), question ?? "");
}

/**
 * @param {HTMLElement} body
 * @param {string[][]} table
 * @param {(column: number) => boolean} isUsed
 */
function showTable(body, table, isUsed) {
  const place = (/** @type {unknown} */ _, /** @type {number} */ index) => index;
  reconcile(body, table, place, (row, cells) => {
    reconcile(row, cells, place, (cell, text, column) => {
      setText(cell, text);
      setAttributes(cell, { "data-used": isUsed(column) });
    });
  });
}

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 */
function meaningOf({ headings }, { amount, price, factor, scale, side }) {
  const name = (/** @type {number} */ column) => `“${headings[column].text}”`;
  const value =
    price === NONE
      ? `${name(amount)} is read as money, not shares`
      : `Value is ${name(amount)} × ${name(price)}`;
  const unit = OPTIONS.scale.find(([factor]) => factor === scale)?.[1].toLowerCase();
  const parts = [
    value,
    factor !== NONE && `times ${name(factor)}`,
    scale !== 1 && `in ${unit}`,
    side !== NONE && `signed by ${name(side)}`,
  ];
  return `${parts.filter(Boolean).join(", ")}.`;
}
