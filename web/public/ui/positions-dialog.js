import { counted, signed, whole } from "../model/format.js";
import { groupBy } from "../model/group-by.js";
import { anyCase } from "../model/spelling.js";
import { booksOf } from "../positions/book.js";
import { BY_SECTIONS, BY_SIGNS, COMMA, FACTORS, LABELS, NONE } from "../positions/columns.js";
import { POINT, SYMBOLS_TOO, propose } from "../positions/columns.js";
import { begin, decode, hasUnreadableSigns, layoutOf, withLayout } from "../positions/draft.js";
import { Reading } from "../positions/reading.js";
import { FileError } from "../positions/table.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Choices, Role } from "../positions/columns.js" */
/** @import { Draft, Layouts, Source } from "../positions/draft.js" */
/** @import { Position } from "../positions/reading.js" */
/** @import { Sheet } from "../positions/sheet.js" */

/**
 * @typedef {object} Holdings What the user has accepted of a file.
 * @property {string} name
 * @property {number} loaded When, in Unix seconds.
 * @property {string} meaning How the file was read.
 * @property {Position[]} positions
 * @property {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 * @property {string[]} [unmatched] The symbols that were left out for matching no instrument.
 * @property {string} [unmatchedSize] How much they are.
 * @property {Source} [source] Without it, the file cannot be read anew after a reload.
 */

const MAX_FILE_BYTES = 20_000_000;
/** A browser stores about five million characters for an address. */
const MAX_REMEMBERED_BYTES = 2_000_000;
const PREVIEW_ROWS = 100;
const NEWS_NAMED = 3;

/**
 * @typedef {object} Field A list to choose from. It waits for the user if it has no value.
 * @property {string} key
 * @property {string} label
 * @property {(string | number)[][]} options The value and the text of each.
 * @property {string | number | undefined} value
 * @property {string} [question]
 * @property {(value: string) => void} choose
 */

/** @type {Record<Role, [string, ...[number, string][]]>} A label, and options that are no columns. */
const CHOICES = {
  symbol: ["Symbol"],
  amount: ["Value"],
  shorts: ["Shorts", [NONE, "No column of their own"]],
  price: ["Multiplied by", [NONE, "Nothing: the value is money"]],
  factor: ["And by", [NONE, "Nothing"]],
  factor2: ["And also by", [NONE, "Nothing more"]],
  factor3: ["And then by", [NONE, "Nothing more"]],
  scale: [
    "Unit",
    [1, "Whole units"],
    [1e3, "Thousands"],
    [1e6, "Millions"],
    [1e9, "Billions"],
    [100, "Hundreds"],
    [1e4, "Tens of thousands"],
    [1e5, "Lakhs"],
    [1e7, "Crores"],
    [1e8, "Hundreds of millions"],
    [0.01, "Cents or pence"],
  ],
  side: ["Long or short", [NONE, "The value's sign"], [BY_SECTIONS, "Headings between the rows"]],
  currency: [
    "Currencies",
    [NONE, "All values are in one"],
    [BY_SIGNS, "Apart, by their signs"],
    [BY_SECTIONS, "Apart, by headings between the rows"],
  ],
  book: ["Books", [NONE, "One book"], [BY_SECTIONS, "Headings between the rows"]],
  only: ["Rows", [NONE, "All"], [BY_SECTIONS, "Only under one heading"]],
  fill: [
    "Empty cells",
    [NONE, "Stay empty"],
    [LABELS, "As above, but for symbols"],
    [SYMBOLS_TOO, "As above, symbols too"],
  ],
  decimals: ["Numbers", [POINT, "1,234.50"], [COMMA, "1.234,50"]],
};
const ROLES = /** @type {Role[]} */ (Object.keys(CHOICES));
/** @type {Partial<Record<Role, string>>} What stands before a column's name. */
const PREFIXES = { currency: "Apart, by ", only: "Only of one " };
const ENCODINGS = { "utf-8": "Unicode", "windows-1252": "Windows, Western European" };

/** Has the user confirm how a file is read, beside the totals and the rows that count. */
export class PositionsDialog {
  /** @type {Layouts} Those that the user has confirmed. */
  layouts = {};
  #root = /** @type {HTMLDialogElement} */ (byId("columns"));
  #fromLine = /** @type {HTMLInputElement} */ (byId("from-line"));
  #accept = /** @type {HTMLButtonElement} */ (byId("use-positions"));
  /** @type {Draft | undefined} The one on show. */
  #draft;
  /** @type {Draft | undefined} The one that gave the positions in use. */
  #accepted;
  /** @type {Holdings | undefined} The positions in use, if they are from before a reload. */
  #restored;
  /** @type {{holdings: Holdings, layouts: Layouts} | undefined} What accepting would give. */
  #outcome;
  /** @type {Map<string, string> | null} */
  #carried = null;
  #keyOf = anyCase;

  /** @param {(holdings: Holdings) => void} accepted */
  constructor(accepted) {
    this.#fromLine.oninput = () => this.#draw();
    // Enter would otherwise accept the file.
    this.#fromLine.onkeydown = ({ key }) => key !== "Enter";
    this.#accept.onclick = () => {
      if (!this.#outcome) return;
      this.layouts = this.#outcome.layouts;
      [this.#accepted, this.#restored] = [this.#draft && { ...this.#draft, news: [] }, undefined];
      accepted(this.#outcome.holdings);
    };
  }

  get isOpen() {
    return this.#root.open;
  }

  /** Whether there is a file to go back to. */
  get hasFile() {
    return this.#accepted !== undefined || this.#restored?.source !== undefined;
  }

  /**
   * @param {Holdings | null} holdings
   * @param {Layouts} layouts
   */
  restore(holdings, layouts) {
    [this.#restored, this.layouts] = [holdings ?? undefined, layouts];
  }

  /**
   * Throws FileError if the file is not a table.
   * @param {File} file
   */
  async load(file) {
    this.#root.close();
    if (file.size > MAX_FILE_BYTES) throw new FileError(`It is over ${MAX_FILE_BYTES / 1e6} MB.`);
    // A copy, since a browser will not read a file again once it has been saved anew.
    const content = new Uint8Array(await file.arrayBuffer());
    const kept = file.size > MAX_REMEMBERED_BYTES ? [] : content;
    const bytes = Array.from(kept, (byte) => String.fromCharCode(byte)).join("");
    const draft = await begin(new File([content], file.name), this.layouts);
    this.#open({ ...draft, bytes, loaded: Math.floor(Date.now() / 1000) });
  }

  /** Shows how the positions in use were read. */
  async reopen() {
    if (this.#accepted) return this.#open(this.#accepted);
    if (!this.#restored?.source) return;
    const { name, loaded, source } = this.#restored;
    const file = new File([Uint8Array.from(source.bytes, (byte) => byte.charCodeAt(0))], name);
    this.#open({ ...source, ...(await decode(file, source.encoding)), loaded });
  }

  /**
   * Accepts the file as it is shown, once the user has said what of its rows with no instrument.
   * @returns {boolean} False if a question waits.
   */
  acceptWhole() {
    if (!this.#draft?.answers.unmatched) this.#revise({ isToBeSaved: true });
    if (this.#outcome) this.#accept.click();
    else this.#focus();
    return this.#outcome !== undefined;
  }

  forget() {
    this.#root.close();
    this.#draft = this.#accepted = this.#restored = this.#outcome = undefined;
  }

  /**
   * @param {Map<string, string> | null} carried
   * @param {KeyOf} keyOf
   */
  show(carried, keyOf) {
    if (carried === this.#carried && keyOf === this.#keyOf) return;
    const wasUnknown = !this.#carried;
    [this.#carried, this.#keyOf] = [carried, keyOf];
    if (!this.#root.open) return;
    this.#draw();
    if (wasUnknown) this.#focus();
  }

  /** @param {Draft} draft */
  #open(draft) {
    this.#draft = draft;
    this.#fromLine.value = "";
    this.#draw();
    this.#root.showModal();
    this.#focus();
  }

  #focus() {
    // Enter alone must not confirm a new layout.
    const waits = this.#root.dataset.new === "true" ? "#choose-symbol" : "#use-positions";
    const asked = this.#root.querySelector("[data-asked=true] select");
    /** @type {HTMLElement} */ (asked ?? this.#root.querySelector(waits)).focus();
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
    const picked = this.#draft?.picked ?? {};
    // The others were about another column of amounts, and any choice can change the rows in doubt.
    const kept = role === "amount" ? { symbol: picked.symbol, book: picked.book } : picked;
    this.#revise({ picked: { ...kept, [role]: choice }, answers: {} });
  }

  /**
   * @param {Draft} draft
   * @param {ReturnType<typeof propose>} proposal
   * @returns {Field[]}
   */
  #columnFields(draft, { choices, open }) {
    const { file, encoding, sheets, table } = draft;
    /** @type {Field[]} */
    const fields = ROLES.filter((role) => isOffered(role, choices)).map((role) => {
      const [label, ...others] = CHOICES[role];
      const columns = isColumn(role) ? sheets[table ?? 0].headings : [];
      const named = columns.map(({ text }, column) => [column, (PREFIXES[role] ?? "") + text]);
      return {
        key: role,
        label,
        options: [...others, ...named],
        value: open.has(role) ? undefined : choices[role],
        question: open.get(role),
        choose: (value) => this.#pick(role, Number(value)),
      };
    });
    const isUnclear = hasUnreadableSigns(draft, choices);
    fields.push({
      key: "encoding",
      label: "Saved as",
      options: Object.entries(ENCODINGS),
      value: isUnclear ? undefined : encoding,
      question: isUnclear ? "Some values hold characters that are not UTF-8." : "",
      choose: async (chosen) => this.#revise(await decode(file, chosen)),
    });
    if (sheets.length === 1) return fields;
    /** @type {Field} */
    const tables = {
      key: "table",
      label: "Table",
      options: sheets.map(({ name }, at) => [at, name]),
      value: table,
      question: table === undefined ? "The file has several. Which holds the positions?" : "",
      choose: (at) =>
        this.#revise({ table: Number(at), picked: {}, answers: {}, ticks: {}, news: [] }),
    };
    return table === undefined ? [tables] : [tables, ...fields];
  }

  #draw() {
    const draft = this.#draft;
    if (!draft) return;
    const { file, sheets, table, picked, answers, news = [] } = draft;
    const sheet = sheets[table ?? 0];
    const proposal = propose(sheet, picked, news.length > 0);
    const { choices } = proposal;
    const fields = this.#columnFields(draft, proposal);
    const hasTable = table !== undefined || sheets.length === 1;
    const canRead = hasTable && choices.symbol !== NONE && choices.amount !== NONE;
    const feed = { carried: this.#carried, keyOf: this.#keyOf };
    const reading = canRead ? new Reading(sheet, choices, draft, feed) : undefined;
    const doubts = (reading?.questions ?? []).map((question) => ({
      ...question,
      choose: (/** @type {string} */ one) =>
        this.#revise({ answers: { ...answers, [question.key]: one } }),
    }));
    showFields(part(this.#root, "choices"), fields);
    showFields(part(this.#root, "doubts"), doubts);
    this.#showPreview(draft, choices, reading);
    this.#showTotals(reading);

    this.#outcome = undefined;
    if (reading?.isSettled && fields.every(({ value }) => value !== undefined)) {
      this.#outcome = {
        holdings: holdingsOf(draft, choices, reading),
        layouts: withLayout(this.layouts, draft, choices),
      };
    }
    const confirmed = this.layouts[layoutOf(sheet)]?.picked;
    const isNew = news.length > 0 || !ROLES.every((role) => confirmed?.[role] === choices[role]);
    this.#accept.disabled = !this.#outcome;
    byId("use-and-save").toggleAttribute("disabled", !this.#outcome);
    setText(this.#accept, isNew ? "Confirm columns and use" : "Use these positions");
    setAttributes(this.#root, { "data-new": isNew });
    setTexts(this.#root, {
      file: file.name,
      error: reading?.error || (reading?.entries.length === 0 ? "No row counts." : ""),
      layout: layoutText(isNew, news),
      titles: sheet.titles.map(({ cells }) => cells.filter(Boolean).join(" ")).join("  ·  "),
    });
  }

  /** @type {(draft: Draft, choices: Choices, reading: Reading | undefined) => void} */
  #showPreview({ sheets, table = 0, ticks }, choices, reading) {
    const { headings, rows } = sheets[table];
    const used = new Set(ROLES.filter(isColumn).map((role) => choices[role]));
    const isUsed = (/** @type {number} */ column) => used.has(column - 2) && column > 1;
    // A row with a long and a short gives two positions.
    const read = groupBy(reading?.entries ?? [], ({ id }) => id);
    const from = Number(this.#fromLine.value);
    const shown = rows.filter(({ line }) => line >= from).slice(0, PREVIEW_ROWS);
    const heads = ["Line", "Read as", ...headings.map(({ text }) => text)];
    showCells(part(this.#root, "headings"), heads, isUsed);
    reconcile(part(this.#root, "preview"), shown, byPlace, (item, { id, line, cells }) => {
      const values = read.get(id)?.map(({ amount }) => signed(amount, whole));
      const verdict = values?.join(" ") ?? reading?.reasons.get(id) ?? "";
      showCells(item, [String(line), verdict, ...headings.map((_, at) => cells[at] ?? "")], isUsed);
      const box = /** @type {HTMLInputElement} */ (part(item, "counts"));
      box.checked = values !== undefined;
      box.disabled = !reading;
      box.onchange = () => this.#revise({ ticks: { ...ticks, [id]: box.checked } });
      setAttributes(item, { "data-counts": box.checked });
    });
  }

  /** @param {Reading | undefined} reading */
  #showTotals(reading) {
    const books = booksOf(reading?.positions ?? [], reading?.nets, this.#keyOf);
    const table = books.map(({ name, total: { held, long, short, net, gross } }) => {
      return [name, ...[held, long, short].map(whole), signed(net, whole), whole(gross)];
    });
    if (table.length > 0) table.unshift(["", "Symbols", "Long", "Short", "Net", "Gross"]);
    reconcile(part(this.#root, "totals"), table, byPlace, (row, cells) => showCells(row, cells));
  }
}

/** @type {(draft: Draft, choices: Choices, reading: Reading) => Holdings} */
function holdingsOf(draft, picked, reading) {
  const { file, loaded, bytes, encoding, sheets, table, answers, ticks, isToBeSaved } = draft;
  const { positions, nets, unmatched, unmatchedSize } = reading;
  const meaning = meaningOf(sheets[table ?? 0], picked, reading);
  const source = bytes
    ? { bytes, encoding, table, picked, answers, ticks, isToBeSaved }
    : undefined;
  return { name: file.name, loaded, meaning, positions, nets, unmatched, unmatchedSize, source };
}

/** @type {(isNew: boolean, news: string[]) => string} */
function layoutText(isNew, news) {
  if (!isNew) return "You have confirmed these columns before.";
  const cause =
    news.length > 0
      ? `For the first time, ${news.slice(0, NEWS_NAMED).join(", ")}. Check the columns`
      : "These columns are not confirmed yet. Check them";
  return `${cause}, and that the totals are your book's.`;
}

/** @type {(role: Role) => boolean} */
const isColumn = (role) => !["scale", "fill", "decimals"].includes(role);

/** @type {(role: Role, choices: Choices) => boolean} A further factor waits its turn. */
function isOffered(role, choices) {
  const at = FACTORS.findIndex((factor) => factor === role);
  return at < 1 || [role, FACTORS[at - 1]].some((one) => choices[one] !== NONE);
}

/** @type {(item: unknown, index: number) => number} */
const byPlace = (_, index) => index;
/** @type {(field: Field) => string} */
const byKey = ({ key }) => key;

/** @type {(parent: HTMLElement, fields: Field[]) => void} */
function showFields(parent, fields) {
  reconcile(parent, fields, byKey, (item, field) => {
    const { key, label, options, value, question = "", choose } = field;
    const select = /** @type {HTMLSelectElement} */ (part(item, "answer"));
    const all = value === undefined ? [["", "Choose…"], ...options] : options;
    reconcile(select, all, byPlace, (option, [optionValue, text]) => {
      setAttributes(option, { value: optionValue });
      setText(option, String(text));
    });
    select.id = `choose-${key}`;
    select.value = String(value ?? "");
    select.onchange = () => choose(select.value);
    setTexts(item, { name: label, question });
    setAttributes(item, { "data-asked": value === undefined });
  });
}

/** @type {(row: HTMLElement, cells: string[], isUsed?: (column: number) => boolean) => void} */
function showCells(row, cells, isUsed = () => true) {
  reconcile(row, cells, byPlace, (cell, text, column) => {
    setText(cell.querySelector("span") ?? cell, text);
    setAttributes(cell, { "data-used": isUsed(column) });
  });
}

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @param {Reading} reading
 */
function meaningOf({ headings }, choices, reading) {
  const { amount, shorts, price, scale, side } = choices;
  const name = (/** @type {number} */ column) => `“${headings[column].text}”`;
  const value =
    price === NONE
      ? `${name(amount)} is read as money, not shares`
      : `Value is ${name(amount)} × ${name(price)}`;
  const unit = CHOICES.scale.find(([factor]) => factor === scale)?.[1].toLowerCase();
  const kept = reading.questions.find(({ key }) => key === "kept");
  const parts = [
    value,
    ...FACTORS.map((role) => choices[role] !== NONE && `times ${name(choices[role])}`),
    scale !== 1 && `in ${unit}`,
    kept && `only the rows of “${kept.value}”`,
    side !== NONE && `signed by ${side === BY_SECTIONS ? "its headings" : name(side)}`,
    shorts !== NONE && `with the shorts from ${name(shorts)}`,
    !reading.nets && "not netted within a book",
  ];
  const skipped = [...reading.reasons.values()].filter((why) => why !== "no position").length;
  const without = skipped > 0 ? ` Left out: ${counted(skipped, "row")}.` : "";
  return `${parts.filter(Boolean).join(", ")}.${without}`;
}
