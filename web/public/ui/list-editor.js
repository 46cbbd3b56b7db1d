import { CHANGED, Refusal, isRefusal, reasonOf } from "../data/api.js";
import { counted, whole } from "../model/format.js";
import { BLANK, FLAGS, NUMBERS, definitionOf } from "../model/list-views.js";
import { formatList, labelOf, sharesIn, spellList, withChanges } from "../model/list-views.js";
import { byId, part, reconcile, setText } from "./dom.js";
import { confirmBy } from "./forms.js";

/** @import { Api } from "../data/api.js" */
/** @import { Cluster, ListView } from "../data/types.js" */
/** @import { Definition } from "../model/list-views.js" */
/** @import { Book } from "../positions/book.js" */
/** @import { Context } from "./context.js" */

/**
 * @typedef {object} Host
 * @property {() => {api: Api, cluster: Cluster, context: Context, books: Book[]}} source
 * @property {() => Promise<void>} learnSymbols The feed's, which spell those that are typed.
 * @property {(id: string) => void} saved
 * @property {(id: string) => void} dropped
 * @property {(text: string) => void} tell
 */

/** How often a change starts again because another came between its reading and its writing. */
const MAX_RACES = 5;
/** A publisher takes a body of 3 MiB. */
const MAX_FILE_BYTES = 2 << 20;
const TYPING_PAUSE_MS = 150;
const NOT_WITH_RESIDUAL = ["market_neutral", "robust", "emerging", "horizon"];

/** The dialog that creates, changes, shares and drops a list view. It sends only what it shows. */
export class ListEditor {
  #dialog = /** @type {HTMLDialogElement} */ (byId("list-editor"));
  #fields = /** @type {HTMLFieldSetElement} */ (byId("list-fields"));
  #text = field("symbols");
  /** @type {ListView | undefined} As it was when the dialog opened. Undefined for a new one. */
  #view;
  /** @type {{text: string, symbols: string[]}} What the editor last wrote, which needs no reading. */
  #written = { text: "", symbols: [] };
  /** @type {File | undefined} The one that awaits the name of its column. */
  #unclearFile;
  #adding = Promise.resolve();
  /** Numbers the previews, of which only the newest is shown. */
  #previews = 0;
  #host;

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
    const picker = field("file");
    this.#text.oninput = field("column").oninput = () => this.#preview(TYPING_PAUSE_MS);
    field("column").onchange = () => this.#addFile(this.#unclearFile);
    this.#dialog.onsubmit = (event) => {
      event.preventDefault();
      this.#send(() => this.#save());
    };
    byId("list-cancel").onclick = () => this.#dialog.close();
    byId("list-pick").onclick = () => picker.click();
    picker.onchange = async () => {
      await this.#addFile(picker.files?.[0]);
      picker.value = "";
    };
    this.#dialog.ondrop = (event) => {
      // Anywhere else, a dropped file is read as positions.
      event.stopPropagation();
      if (!event.dataTransfer?.files.length) return;
      event.preventDefault();
      this.#addFile(event.dataTransfer.files[0]);
    };
    field("emerging").onchange = () => {
      field("market_neutral").checked = field("robust").checked = field("emerging").checked;
    };
    field("residual").onchange = () => {
      for (const name of NOT_WITH_RESIDUAL) Object.assign(field(name), { checked: false });
      field("horizon").value = "";
      showExclusions();
    };
  }

  /**
   * @param {string} [id] Without one, for a new view.
   * @param {{name: string, symbols: string[]}} [proposal] What a new one starts with.
   */
  async open(id, proposal) {
    const { api, cluster } = this.#host.source();
    try {
      this.#view = id === undefined ? undefined : await api.view(id);
    } catch (error) {
      return this.#host.tell(`The view cannot be read: ${reasonOf(error)}.`);
    }
    const view = this.#view;
    const definition = this.#opened;
    setText(part(this.#dialog, "title"), view ? labelOf(view.id, cluster) : "New list view");
    field("name").value = (view ?? proposal)?.name ?? "";
    this.#write((proposal ?? definition).symbols);
    field("column").value = "";
    byId("list-column-label").hidden = true;
    this.#unclearFile = undefined;
    field("shares").value = definition.shares.join("\n");
    for (const name of NUMBERS) field(name).value = String(definition[name] ?? "");
    for (const name of FLAGS) field(name).checked = definition[name];
    showExclusions();
    for (const name of /** @type {const} */ (["threshold", "window"])) {
      field(name).placeholder = view?.inherited.includes(name)
        ? `${view[name]}, inherited`
        : "inherited";
    }
    byId("list-name-label").hidden = !!view;
    byId("list-shares-label").hidden = !cluster.ticket;
    this.#fields.disabled = byId("list-save").hidden = view?.may_manage === false;
    byId("list-drop").hidden = !view?.may_manage;
    confirmBy(byId("list-drop"), ["Drop", "Really drop it"], () => this.#send(() => this.#drop()));
    this.#complain("");
    this.#offerSources();
    this.#preview();
    this.#dialog.showModal();
    await this.#host.learnSymbols();
    this.#preview();
  }

  /** The id of the view that it holds, which stays when it closes. */
  get viewId() {
    return this.#view?.id;
  }

  /** Closes it, and keeps nothing of its view. */
  clear() {
    [this.#view, this.#written] = [undefined, { text: "", symbols: [] }];
    this.#previews += 1;
    this.#dialog.close();
    this.#dialog.querySelector("form")?.reset();
    for (const name of ["title", "count", "unmatched", "error"])
      setText(part(this.#dialog, name), "");
  }

  get #opened() {
    return this.#view ? definitionOf(this.#view) : BLANK;
  }

  /** @param {string[]} symbols */
  #write(symbols) {
    this.#written = { text: (this.#text.value = formatList(symbols)), symbols };
  }

  /** @param {string} text */
  async #read(text) {
    try {
      return await this.#host.source().api.readList(text, field("column").value.trim());
    } catch (error) {
      if (error instanceof Refusal && error.code === "unclear column") {
        byId("list-column-label").hidden = false;
      }
      throw error;
    }
  }

  /** @param {string[]} more */
  async #list(more = []) {
    const text = this.#text.value;
    const typed = text === this.#written.text ? this.#written.symbols : await this.#read(text);
    return spellList([...typed, ...more], this.#opened.symbols, this.#host.source().context);
  }

  #offerSources() {
    const { books, context } = this.#host.source();
    const held = books.map((book) => ({
      label: book.name ? `Book: ${book.name}` : "Your positions",
      symbols: book.symbols.filter((symbol) => book.exposure([symbol]).held > 0),
    }));
    const sectors = [...context.directory.bySector()].map(([sector, symbols]) => ({
      label: `Sector: ${sector}`,
      symbols,
    }));
    const sources = [{ label: "Add a book or a sector…", symbols: [] }, ...held, ...sectors];
    const select = /** @type {HTMLSelectElement} */ (byId("list-source"));
    reconcile(
      select,
      sources,
      (_, at) => at,
      (option, { label }) => setText(option, label),
    );
    select.hidden = sources.length === 1;
    select.onchange = () => {
      const { symbols } = sources[select.selectedIndex];
      this.#add(async () => symbols);
      select.selectedIndex = 0;
    };
  }

  /** @param {File | undefined} file */
  async #addFile(file) {
    if (!file || this.#fields.disabled) return;
    if (file.size > MAX_FILE_BYTES) return this.#complain(`${file.name} is over 2 MiB.`);
    // Unlike file.text(), this goes by a byte-order mark.
    const reader = new FileReader();
    await new Promise((resolve) => {
      reader.onloadend = resolve;
      reader.readAsText(file);
    });
    const text = String(reader.result ?? "");
    await this.#add(async () => {
      this.#unclearFile = file;
      const symbols = await this.#read(text);
      this.#unclearFile = undefined;
      if (symbols.length > 0 && !symbols.some((one) => /[\ufffd\p{Cc}]/u.test(one))) return symbols;
      throw new Error(`${file.name} is no list of symbols. Save it as CSV in UTF-8`);
    });
  }

  /** @param {() => Promise<string[]>} read Each waits for those before it. */
  #add(read) {
    this.#adding = this.#adding.then(async () => {
      try {
        this.#write((await this.#list(await read())).symbols);
        this.#complain("");
      } catch (error) {
        this.#complain(`Nothing was added: ${reasonOf(error)}.`);
      }
      await this.#preview();
    });
    return this.#adding;
  }

  async #preview(pauseMs = 0) {
    const turn = ++this.#previews;
    if (pauseMs > 0) await new Promise((resolve) => setTimeout(resolve, pauseMs));
    if (turn !== this.#previews) return;
    let [count, remark] = ["", ""];
    try {
      const { symbols, unknown } = await this.#list();
      count = counted(symbols.length, "symbol");
      if (unknown.length > 0) {
        remark = `${whole(unknown.length)} not seen in the feed: ${unknown.join(", ")}`;
      }
    } catch (error) {
      remark = `This cannot be read as a list: ${reasonOf(error)}.`;
    }
    if (turn !== this.#previews) return;
    setText(part(this.#dialog, "count"), count);
    setText(part(this.#dialog, "unmatched"), remark);
  }

  /** @returns {Promise<Definition>} */
  async #wanted() {
    const number = (/** @type {string} */ name) =>
      field(name).value ? field(name).valueAsNumber : undefined;
    return {
      symbols: (await this.#list()).symbols,
      shares: sharesIn(field("shares").value),
      threshold: number("threshold"),
      window: number("window"),
      horizon: number("horizon") ?? 1,
      market_neutral: field("market_neutral").checked,
      robust: field("robust").checked,
      emerging: field("emerging").checked,
      residual: field("residual").checked,
    };
  }

  async #save() {
    await Promise.all([this.#host.learnSymbols(), this.#adding]);
    const { api } = this.#host.source();
    const [opened, wanted] = [this.#opened, await this.#wanted()];
    let view = this.#view;
    const name = view?.id ?? field("name").value;
    if (/^\.\.?$/.test(name))
      throw new Error(`no URL can name a view ${name}; choose another name`);
    for (let races = 0; ; ++races) {
      try {
        const body = view ? withChanges(opened, wanted, definitionOf(view)) : wanted;
        return this.#host.saved((await api.putView(name, body, view?.revision)).id);
      } catch (error) {
        if (!isRefusal(error, CHANGED) || races === MAX_RACES) throw error;
        if (!view) throw new Error(`there is a view ${name} already; choose another name`);
        view = await api.view(name);
      }
    }
  }

  async #drop() {
    const view = /** @type {ListView} */ (this.#view);
    await this.#host.source().api.dropView(view.id);
    this.#host.dropped(view.id);
  }

  /** @param {() => Promise<void>} change */
  async #send(change) {
    if (this.#dialog.ariaBusy) return;
    this.#dialog.ariaBusy = "true";
    this.#complain("");
    try {
      await change();
      this.#dialog.close();
    } catch (error) {
      this.#complain(`That failed: ${reasonOf(error)}.`);
      if (!this.#dialog.open) this.#host.tell(`The list view's change failed: ${reasonOf(error)}.`);
    }
    this.#dialog.ariaBusy = null;
  }

  /** @param {string} text */
  #complain(text) {
    setText(part(this.#dialog, "error"), text);
  }
}

function showExclusions() {
  for (const name of NOT_WITH_RESIDUAL) field(name).disabled = field("residual").checked;
}

/** @param {string} name */
function field(name) {
  return /** @type {HTMLInputElement} */ (byId(`list-${name}`));
}
