import { counted, signed, whole } from "../model/format.js";
import { groupBy } from "../model/group-by.js";
import { booksOf } from "../positions/book.js";
import { BY_SECTIONS, BY_SIGNS, COMMA, NONE, POINT, ROLES } from "../positions/choices.js";
import { hasUnreadableSigns, propose } from "../positions/choices.js";
import { DOUBTS, nameRows } from "../positions/doubts.js";
import { UNREADABLE } from "../positions/numbers.js";
import { readPositions } from "../positions/reading.js";
import { readSheet } from "../positions/sheet.js";
import { FileError } from "../positions/table.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { unmatchedText } from "./unmatched.js";

/** @import { Choices, Role } from "../positions/choices.js" */
/** @import { Answers, Doubt } from "../positions/doubts.js" */
/** @import { Position, Reading } from "../positions/reading.js" */
/** @import { Sheet } from "../positions/sheet.js" */

/**
 * @typedef {object} Holdings What the user has accepted of a file.
 * @property {string} name
 * @property {number} loaded When, in Unix seconds.
 * @property {string} meaning How the file was read.
 * @property {Position[]} positions
 * @property {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 */

/**
 * @typedef {object} Draft A file, and what the user has said of it. It is replaced, never changed.
 * @property {File} file
 * @property {string} encoding
 * @property {Sheet} sheet
 * @property {Sheet} western
 * @property {Partial<Choices>} picked
 * @property {Answers} answers
 */

const MAX_FILE_BYTES = 20_000_000;
const PREVIEW_ROWS = 100;
const LEFT_OUT_NAMED = 6;
const SKIPPED_NAMED = 200;

/** @type {Record<Role, [number, string][]>} The options of each choice that are not columns. */
const OPTIONS = {
  symbol: [],
  amount: [],
  shorts: [[NONE, "No column of their own"]],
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
  book: [
    [NONE, "One book"],
    [BY_SECTIONS, "Headings between the rows"],
  ],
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
  /** @type {Draft | undefined} The one on show. */
  #draft;
  /** @type {Draft | undefined} The one that gave the positions in use. */
  #accepted;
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
    this.#encoding.onchange = async () => {
      if (this.#draft) this.#revise(await decode(this.#draft.file, this.#encoding.value));
    };
    this.#accept.onclick = () => {
      if (!this.#holdings) return;
      this.#accepted = this.#draft;
      accepted(this.#holdings);
    };
  }

  /** Whether there is a file to go back to. */
  get hasFile() {
    return this.#accepted !== undefined;
  }

  /**
   * Throws FileError if the file is not a table.
   * @param {File} file
   */
  async load(file) {
    this.#root.close();
    if (file.size > MAX_FILE_BYTES) throw new FileError(`It is over ${MAX_FILE_BYTES / 1e6} MB.`);
    // A copy, since a browser will not read a file again once it has been saved anew.
    const copy = new File([await file.arrayBuffer()], file.name);
    this.#open({ ...(await decode(copy, "utf-8")), picked: {}, answers: {} });
  }

  /** Shows how the positions in use were read. */
  reopen() {
    if (this.#accepted) this.#open(this.#accepted);
  }

  forget() {
    this.#root.close();
    this.#draft = this.#accepted = this.#holdings = undefined;
  }

  /** @param {Map<string, string> | null} carried */
  show(carried) {
    if (carried === this.#carried) return;
    this.#carried = carried;
    if (this.#root.open) this.#draw();
  }

  /** @param {Draft} draft */
  #open(draft) {
    this.#draft = draft;
    this.#draw();
    this.#root.showModal();
    const asked = this.#root.querySelector("[data-asked=true] select");
    (asked instanceof HTMLElement ? asked : this.#accept).focus();
  }

  /** @param {Partial<Draft>} change */
  #revise(change) {
    if (this.#draft) this.#draft = { ...this.#draft, ...change };
    this.#draw();
  }

  /**
   * @param {Role} role
   * @param {number} choice
   */
  #pick(role, choice) {
    const { symbol, book, ...others } = this.#draft?.picked ?? {};
    // The others were about another column of amounts, and any choice can change the rows in doubt.
    const picked = { symbol, book, ...(role !== "amount" && others), [role]: choice };
    this.#revise({ picked, answers: {} });
  }

  #draw() {
    if (!this.#draft) return;
    const { file, encoding, sheet, western, picked, answers } = this.#draft;
    const { choices, questions } = propose(sheet, picked);
    const { symbol, amount, shorts, price } = choices;
    const unreadable =
      symbol !== undefined &&
      amount !== undefined &&
      hasUnreadableSigns(sheet, western, { symbol, amount, shorts, price });
    for (const role of ROLES) showChoice(role, sheet, choices[role], questions.get(role));
    const why = "Some values hold characters that are not UTF-8. How was the file saved?";
    this.#encoding.value = encoding;
    showQuestion(this.#encoding, unreadable ? why : undefined);

    let [reading, error] = [/** @type {Reading | undefined} */ (undefined), ""];
    const settled = /** @type {Choices} */ (choices);
    try {
      if (questions.size === 0 && !unreadable) reading = readPositions(sheet, settled, answers);
    } catch (thrown) {
      if (!(thrown instanceof FileError)) throw thrown;
      error = thrown.message;
    }
    this.#showDoubts(reading?.questions ?? new Map(), answers);
    if (reading && !answers.unreadable) error = reading.fault;
    if (!reading?.isSettled) reading = undefined;
    this.#holdings = reading && {
      name: file.name,
      loaded: Math.floor(Date.now() / 1000),
      meaning: meaningOf(sheet, settled, reading),
      positions: reading.positions,
      nets: reading.nets,
    };
    this.#accept.disabled = !reading;
    setTexts(this.#root, { file: file.name, error });
    this.#showPreview(sheet, choices, reading);
    this.#showTotals(reading);
  }

  /**
   * @param {Map<Doubt, string>} questions
   * @param {Answers} answers
   */
  #showDoubts(questions, answers) {
    reconcile(
      part(this.#root, "doubts"),
      [...questions],
      ([doubt]) => doubt,
      (label, [doubt, question]) => {
        const select = /** @type {HTMLSelectElement} */ (part(label, "answer"));
        select.id = `choose-${doubt}`;
        showOptions(select, [["", "Choose…"], ...Object.entries(DOUBTS[doubt].options)]);
        select.value = answers[doubt] ?? "";
        select.onchange = () => this.#revise({ answers: { ...answers, [doubt]: select.value } });
        setTexts(label, { name: DOUBTS[doubt].label, question });
        setAttributes(label, { "data-asked": !answers[doubt] });
      },
    );
  }

  /**
   * @param {Sheet} sheet
   * @param {Partial<Choices>} choices
   * @param {Reading | undefined} reading
   */
  #showPreview({ headings, rows }, choices, reading) {
    const { symbol, amount, shorts, price, factor, side, currency, book } = choices;
    const used = new Set([symbol, amount, shorts, price, factor, side, currency, book]);
    // A row with a long and a short gives two positions.
    const read = groupBy(reading?.positions.slice(0, 2 * PREVIEW_ROWS) ?? [], (p) => p.line);
    const verdict = (/** @type {number} */ line) => {
      const values = read.get(line)?.map(({ value }) => signed(value, whole));
      return values?.join(" ") ?? (reading ? "left out" : "");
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
    const books = booksOf(reading?.positions ?? [], reading?.nets);
    const table = books.map(({ name, total: { held, long, short, net, gross } }) => {
      return [name, ...[held, long, short].map(whole), signed(net, whole), whole(gross)];
    });
    if (reading) table.unshift(["", "Symbols", "Long", "Short", "Net", "Gross"]);
    showTable(part(this.#root, "totals"), table, () => true);
    const leftOut = nameRows(reading?.leftOut ?? [], LEFT_OUT_NAMED);
    const skipped = nameRows(reading?.skipped ?? [], SKIPPED_NAMED);
    setTexts(this.#root, {
      "left-out": leftOut && `Left out as totals or notes: ${leftOut}.`,
      skipped: skipped && `Left out by your choice: ${skipped}.`,
      unmatched: unmatchedText(
        books.filter(({ isWhole }) => isWhole),
        this.#carried,
      ),
    });
  }
}

/**
 * @param {File} file
 * @param {string} encoding
 */
async function decode(file, encoding) {
  const text = await textOf(file, encoding);
  const sheet = readSheet(text);
  // This second reading is never used. It only tells whether to ask how the file was saved.
  const western = text.includes(UNREADABLE) ? readSheet(await textOf(file, "windows-1252")) : sheet;
  return { file, encoding, sheet, western };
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
  showOptions(select, options);
  select.value = String(choice ?? "");
  select.disabled = choice === undefined && !question;
  showQuestion(select, question);
}

/**
 * @param {HTMLSelectElement} select
 * @param {(string | number)[][]} options The value and the text of each.
 */
function showOptions(select, options) {
  reconcile(
    select,
    options,
    ([value]) => value,
    (option, [value, text]) => {
      setAttributes(option, { value });
      setText(option, String(text));
    },
  );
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
 * @param {Reading} reading
 */
function meaningOf({ headings }, { amount, shorts, price, factor, scale, side }, reading) {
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
    shorts !== NONE && `with the shorts from ${name(shorts)}`,
    reading.questions.has("netting") && `${reading.nets ? "" : "not "}netted within a book`,
  ];
  const skipped = new Set(reading.skipped.map(({ line }) => line)).size;
  const without = skipped > 0 ? ` You left out ${counted(skipped, "row")}.` : "";
  return `${parts.filter(Boolean).join(", ")}.${without}`;
}
