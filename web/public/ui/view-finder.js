import { reasonOf } from "../data/api.js";
import { Paced } from "../data/paced.js";
import { counted, whole } from "../model/format.js";
import { labelOf } from "../model/list-views.js";
import { describeView } from "../model/views.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Api } from "../data/api.js" */
/** @import { Cluster, ListView } from "../data/types.js" */

const SHOWN = 50;
const PAUSE_MS = 150;
const RETRY_MS = 1000;

/** The dialog that finds a list view among many. */
export class ViewFinder {
  #dialog = /** @type {HTMLDialogElement} */ (byId("lists"));
  #search = /** @type {HTMLInputElement} */ (byId("list-search"));
  #mine = /** @type {HTMLInputElement} */ (byId("only-mine"));
  #loading = new Paced(() => this.#load(), PAUSE_MS);
  /** Enter was pressed, perhaps before the matches had come. */
  #opensFirst = false;
  #source;
  #open;
  #edit;

  /**
   * @param {() => {api: Api, cluster: Cluster}} source
   * @param {(id: string) => void} open
   * @param {(id?: string) => void} edit Without an id, for a new view.
   */
  constructor(source, open, edit) {
    this.#source = source;
    this.#open = open;
    this.#edit = edit;
    byId("show-lists").onclick = () => {
      byId("only-mine-label").hidden = !source().cluster.ticket;
      this.#opensFirst = false;
      this.#dialog.showModal();
      this.#search.select();
      this.#loading.now();
    };
    this.#search.oninput = this.#mine.onchange = () => {
      this.#opensFirst = false;
      this.#loading.soon();
    };
    this.#search.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      this.#opensFirst = true;
      this.#loading.now();
    };
    byId("new-list").onclick = () => this.#leave(() => edit());
  }

  renew() {
    if (this.#dialog.open) this.#loading.soon();
    else this.#show([], "");
  }

  /** @param {() => void} next */
  #leave(next) {
    this.#dialog.close();
    next();
  }

  async #load() {
    const { api, cluster } = this.#source();
    const [search, mine] = [this.#search.value.trim(), this.#mine.checked];
    try {
      let { views, total } = await api.views(search, mine, SHOWN);
      // The one of that very name may be any of them.
      if (this.#opensFirst && total > SHOWN)
        ({ views, total } = await api.views(search, mine, total));
      if (search !== this.#search.value.trim() || !this.#dialog.open) return;
      const fit = (/** @type {ListView} */ { id, name }) =>
        Number(labelOf(id, cluster) === search) + Number(name === search);
      views.sort((a, b) => fit(b) - fit(a));
      const more = total > SHOWN ? `, of which ${whole(SHOWN)} are shown` : "";
      this.#show(views.slice(0, SHOWN), `${counted(total, "list view")}${more}.`);
      if (this.#opensFirst && total > 0) this.#leave(() => this.#open(views[0].id));
    } catch (error) {
      this.#show([], `The views cannot be read: ${reasonOf(error)}.`);
      setTimeout(() => this.#dialog.open && this.#loading.soon(), RETRY_MS);
    }
  }

  /**
   * @param {ListView[]} views
   * @param {string} summary
   */
  #show(views, summary) {
    const { cluster } = this.#source();
    setText(part(this.#dialog, "summary"), summary);
    reconcile(
      part(this.#dialog, "views"),
      views,
      ({ id }) => id,
      (item, view) => {
        setTexts(item, {
          name: labelOf(view.id, cluster),
          size: counted(view.size, "symbol"),
          edit: view.may_manage ? "Edit" : "Details",
        });
        setAttributes(part(item, "open"), { title: describeView(view, cluster) });
        part(item, "open").onclick = () => this.#leave(() => this.#open(view.id));
        part(item, "edit").onclick = () => this.#leave(() => this.#edit(view.id));
      },
    );
  }
}
