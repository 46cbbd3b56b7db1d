// Joins the panels to the data. Any change redraws all of them, and each touches only what differs.

import { reasonOf } from "./data/api.js";
import { Navigation } from "./data/navigation.js";
import { formatPlace } from "./model/place.js";
import { byId, onItem, setText } from "./ui/dom.js";
import { EventList } from "./ui/event-list.js";
import { GroupPanel } from "./ui/group-panel.js";
import { GroupTable } from "./ui/group-table.js";
import { bindKeys } from "./ui/keys.js";
import { PositionsPanel } from "./ui/positions-panel.js";
import { SearchBox } from "./ui/search-box.js";
import { showStatus } from "./ui/status-bar.js";
import { toggleTheme } from "./ui/theme.js";
import { TimeControls } from "./ui/time-controls.js";

/** @import { Api } from "./data/api.js" */
/** @import { Cluster } from "./data/types.js" */
/** @import { Directory } from "./model/members.js" */
/** @import { Context } from "./ui/context.js" */

const LONG_STEP = 60;
const TOAST_MS = 5000;

export class Screen {
  #api;
  #cluster;
  #navigation;
  #group;
  #search;
  /** @type {Context} */
  #context;
  /** The largest group of a view opens by itself, once. */
  #opensLargest = true;
  #table = new GroupTable((id) => this.#open(id));
  #events = new EventList(({ listed_at, id }) => this.#navigation.go({ at: listed_at, group: id }));
  #positions = new PositionsPanel(
    (book) => this.#learn({ book }),
    (id) => this.#open(id),
  );
  #time = new TimeControls({
    step: (steps) => this.#navigation.step(steps),
    jump: (at) => this.#navigation.go({ at }),
    goLive: () => this.#navigation.go({ at: undefined }),
  });
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #toastTimer;

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {Directory} directory
   */
  constructor(api, cluster, directory) {
    const draw = () => this.draw();
    this.#api = api;
    this.#cluster = cluster;
    this.#context = { directory, book: null, symbol: "" };
    this.#navigation = new Navigation(api, cluster, draw);
    this.#group = new GroupPanel(api, cluster.step, draw);
    this.#search = new SearchBox(directory, (symbol, id) => {
      this.#learn({ symbol });
      if (id !== undefined) this.#open(id);
    });
    document.body.dataset.sectors = String(directory.hasSectors);
    document.addEventListener("visibilitychange", draw);
    this.#bindButtons();
    this.#bindKeys();
    draw();
  }

  draw() {
    const { scene, place, events } = this.#navigation;
    const { result } = scene;
    const groups = result?.groups ?? [];
    if (this.#opensLargest && groups.length > 0) {
      this.#open(place.group ?? groups[0].id);
      return;
    }
    if (result) events.follow(result.version);
    showStatus(scene, this.#cluster, place.view);
    this.#time.show(result?.version);
    this.#table.show(scene, place.group, this.#context);
    this.#group.show(scene, place.group, this.#context);
    this.#events.show(events, result?.version ?? Infinity);
    this.#search.show(groups);
    const ordered = this.#table.order.flatMap((id) => groups.filter((group) => group.id === id));
    this.#positions.show(ordered, this.#context.book);
  }

  #bindButtons() {
    onItem(byId("views"), "click", (view) => this.#showView(view));
    byId("close-group").onclick = () => this.#open(undefined);
    byId("download").onclick = () => this.#download();
    byId("copy-link").onclick = () => this.#copyLink();
    byId("theme").onclick = toggleTheme;
    byId("show-help").onclick = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  }

  #bindKeys() {
    const press = (/** @type {string} */ id) => () => byId(id).click();
    bindKeys({
      ArrowDown: () => this.#openNeighbour(1),
      ArrowUp: () => this.#openNeighbour(-1),
      ArrowLeft: ({ shiftKey }) => this.#navigation.step(shiftKey ? -LONG_STEP : -1),
      ArrowRight: ({ shiftKey }) => this.#navigation.step(shiftKey ? LONG_STEP : 1),
      Escape: press("close-group"),
      "/": () => this.#search.focus(),
      "?": press("show-help"),
      c: press("copy-link"),
      d: press("download"),
      g: () => this.#time.focus(),
      l: press("go-live"),
      p: press("load-positions"),
      t: press("theme"),
      v: () => {
        const names = this.#cluster.views.map(({ name }) => name);
        this.#showView(names[(names.indexOf(this.#navigation.place.view) + 1) % names.length]);
      },
    });
  }

  /** @param {Partial<Context>} change */
  #learn(change) {
    this.#context = { ...this.#context, ...change };
    this.draw();
  }

  /** @param {number | undefined} id */
  #open(id) {
    this.#opensLargest = false;
    this.#navigation.open(id);
  }

  /** @param {number} offset */
  #openNeighbour(offset) {
    const { order } = this.#table;
    const place = order.indexOf(this.#navigation.place.group ?? 0);
    const id = order[place < 0 ? 0 : place + offset];
    if (id === undefined) return;
    this.#open(id);
    this.#table.focus(id);
  }

  /** @param {string} view */
  #showView(view) {
    const { place } = this.#navigation;
    if (view === place.view) return;
    this.#opensLargest ||= place.group !== undefined;
    this.#navigation.go({ view, group: undefined });
  }

  async #download() {
    const { result } = this.#navigation.scene;
    if (!result) return;
    try {
      const link = document.createElement("a");
      link.href = URL.createObjectURL(await this.#api.csv(result.view, result.version));
      link.download = `comove-${result.view}-${result.version}.csv`;
      link.click();
      setTimeout(() => URL.revokeObjectURL(link.href), TOAST_MS);
    } catch (error) {
      this.#toast(`The download failed: ${reasonOf(error)}.`);
    }
  }

  async #copyLink() {
    const { scene, place } = this.#navigation;
    const url = new URL(formatPlace({ ...place, at: scene.result?.version }), location.href).href;
    try {
      await navigator.clipboard.writeText(url);
      this.#toast("Copied a link to this version.");
    } catch {
      this.#toast(`The browser would not copy it: ${url}`);
    }
  }

  /** @param {string} text */
  #toast(text) {
    setText(byId("toast"), text);
    clearTimeout(this.#toastTimer);
    this.#toastTimer = setTimeout(() => setText(byId("toast"), ""), TOAST_MS);
  }
}
