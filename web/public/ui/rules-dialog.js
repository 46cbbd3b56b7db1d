import { CHANGED, isRefusal } from "../data/api.js";
import { counted } from "../model/format.js";
import { formatList, labelOf, spellList } from "../model/list-views.js";
import { describeFault, describeRule, tidy } from "../model/rules.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { attempt, offerDelete } from "./forms.js";

/** @import { Rule, Terms } from "../data/risk-api.js" */
/** @import { Host } from "./risk-desk.js" */

const EVENTS = ["formed", "grew", "broke_up"];
/** @type {Record<string, string>} */
const UNITS = {
  pnl: "money lost",
  pnl_deviations: "in deviations for the time of day",
  share: "% of the book's gross",
  sensitivity: "in money",
  move: "in deviations",
  crowd: "the fewest members",
};
/** The field of a rule that has its limit, if that is not `above`. */
/** @type {Record<string, "deviations" | "size">} */
const LIMITS = { pnl_deviations: "deviations", crowd: "size" };
const USUAL_STEPS = 30;

/** The list of the user's rules, and the form for one. */
export class RulesDialog {
  #list = /** @type {HTMLDialogElement} */ (byId("rules"));
  #editor = /** @type {HTMLDialogElement} */ (byId("rule-editor"));
  #host;

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
    byId("new-rule").onclick = () => this.edit({});
    byId("rule-cancel").onclick = () => this.#editor.close();
    field("when").onchange = () => {
      // Each kind has a unit of its own.
      field("above").value = "";
      showFields();
    };
  }

  open() {
    if (!this.#list.open) this.#list.showModal();
    attempt(this.#list, () => this.#load());
  }

  async #load() {
    const { api, cluster, watch } = this.#host.source();
    const rules = await api.risk.rules();
    watch.renew();
    setText(part(this.#list, "summary"), `${counted(rules.length, "rule")}.`);
    reconcile(
      part(this.#list, "entries"),
      rules,
      ({ id }) => id,
      (row, rule) => {
        setTexts(row, {
          name: labelOf(rule.id, cluster),
          terms: describeRule(rule, cluster),
          fault: describeFault(rule),
        });
        part(row, "edit").onclick = () => this.edit(rule);
        offerDelete(part(row, "drop"), () =>
          attempt(this.#list, () => api.risk.drop("rules", rule).finally(() => this.#load())),
        );
      },
    );
  }

  /** @param {Partial<Rule>} rule Without an id, what a new one starts with. */
  edit(rule) {
    const { api, cluster, navigation } = this.#host.source();
    const shown = cluster.views.find(({ name }) => name === navigation.place.view);
    const { book = "", view = shown?.id ?? navigation.place.view, to = [] } = rule;
    const when = rule.deviations ? "pnl_deviations" : (rule.when ?? (book ? "share" : "move"));
    const above = rule[LIMITS[when] ?? "above"];
    const label = (/** @type {string} */ id) => labelOf(id, cluster) || "None";
    setText(part(this.#editor, "title"), rule.id ? `Rule ${rule.name}` : "New rule");
    byId("rule-name-label").hidden = !!rule.id;
    field("name").value = rule.name ?? "";
    field("when").value = when;
    field("above").value = String(above && when === "share" ? tidy(100 * above) : (above ?? ""));
    field("steps").value = String(rule.steps ?? USUAL_STEPS);
    field("symbols").value = formatList(rule.symbols ?? []);
    const views = cluster.views.map(({ id, name }) => id ?? name);
    offer("view", views, view, label);
    offerTicks("events", EVENTS, rule.events ?? EVENTS);
    /** @type {(books: string[], destinations: string[]) => void} */
    const offerOthers = (books, destinations) => {
      offer("book", ["", ...books], book, label);
      offerTicks("to", [...new Set([...destinations, ...to])], to);
      showFields();
    };
    offerOthers([], []);
    this.#editor.onsubmit = (event) => {
      event.preventDefault();
      attempt(this.#editor, () => this.#save(rule));
    };
    attempt(this.#editor, async () => {
      const [books, destinations] = await Promise.all([api.risk.books(), api.risk.destinations()]);
      const [ids, names] = [books.map(({ id }) => id), destinations.map(({ name }) => name)];
      offerOthers(ids, names);
      this.#editor.showModal();
    });
  }

  /** @param {Partial<Rule>} rule As it was when the form opened. */
  async #save({ id, revision, symbols: listed = [] }) {
    const { api, context } = this.#host.source();
    const [when, above] = [field("when").value, field("above").valueAsNumber];
    /** @type {Terms} */
    const terms = { when: when.split("_")[0], view: field("view").value, to: ticked("to") };
    if (field("book").value) terms.book = field("book").value;
    if (when === "event") terms.events = ticked("events");
    else terms[LIMITS[when] ?? "above"] = when === "share" ? tidy(above / 100) : above;
    if (terms.when === "pnl") terms.steps = field("steps").valueAsNumber;
    const typed = isAboutBooks() ? [] : await api.readList(field("symbols").value);
    const { symbols } = spellList(typed, listed, context);
    if (symbols.length > 0) terms.symbols = symbols;
    try {
      await api.risk.putRule(id ?? field("name").value, terms, revision);
    } catch (error) {
      if (!isRefusal(error, CHANGED)) throw error;
      await this.#load();
      throw new Error(id ? "it has changed meanwhile; open it again" : "that name is taken");
    }
    this.#editor.close();
    this.open();
  }
}

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`rule-${name}`));

const isAboutBooks = () => /^(pnl|share|sensitivity)/.test(field("when").value);

function showFields() {
  const when = field("when").value;
  setText(field("unit"), UNITS[when] ?? "");
  setText(field("book-text"), isAboutBooks() ? "Book" : "Only groups with a name of this book");
  field("above").disabled = field("above-label").hidden = when === "event";
  field("above").max = when === "share" ? "99.999" : "";
  field("events").hidden = when !== "event";
  field("above").step = when === "crowd" ? "1" : "any";
  field("steps").disabled = field("steps-label").hidden = !when.startsWith("pnl");
  field("symbols-label").hidden = isAboutBooks();
  setText(field("book").children[0], isAboutBooks() ? "Each book that you may read" : "None");
  field("to-label").hidden = field("to").children.length === 0;
}

/** @type {(name: string, ids: string[], chosen: string, label: (id: string) => string) => void} */
function offer(name, ids, chosen, label) {
  reconcile(field(name), [...new Set([...ids, chosen])], String, (option, id) => {
    setAttributes(option, { value: id });
    setText(option, label(id));
  });
  field(name).value = chosen;
}

/** @type {(name: string, all: string[], chosen: string[]) => void} */
function offerTicks(name, all, chosen) {
  reconcile(field(name), all, String, (item, value) => {
    Object.assign(part(item, "tick"), { value, checked: chosen.includes(value) });
    setText(part(item, "label"), name === "events" ? value.replace("_", " ") : value);
  });
}

/** @param {string} name */
function ticked(name) {
  return [...field(name).querySelectorAll("input")].flatMap((box) =>
    box.checked ? box.value : [],
  );
}
