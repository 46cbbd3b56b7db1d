// Joins the panels to the data. Any change redraws all of them, and each touches only what differs.

import { clearAddress } from "./data/address.js";
import { Inquiries } from "./data/inquiries.js";
import { Navigation } from "./data/navigation.js";
import { RiskWatch } from "./data/risk-watch.js";
import { ShareWatch } from "./data/share-watch.js";
import { Study } from "./data/study.js";
import { FeedSymbols } from "./data/symbols.js";
import { heirOf, recentRises } from "./model/crowds.js";
import { clock, moment } from "./model/format.js";
import { isAnothers, labelOf } from "./model/list-views.js";
import { holds, whereIs } from "./model/members.js";
import { anyCase } from "./model/spelling.js";
import { AlertsPanel } from "./ui/alerts-panel.js";
import { showBook } from "./ui/book-panel.js";
import { showCrowds } from "./ui/crowd-bell.js";
import { withdrawNotifications } from "./ui/desktop.js";
import { byId, onItem, part, setAttributes } from "./ui/dom.js";
import { EventList } from "./ui/event-list.js";
import { showFooter } from "./ui/footer.js";
import { GroupPanel } from "./ui/group-panel.js";
import { GroupTable } from "./ui/group-table.js";
import { copyLink, download } from "./ui/handouts.js";
import { bindKeys } from "./ui/keys.js";
import { LastTogether } from "./ui/last-together.js";
import { ListEditor } from "./ui/list-editor.js";
import { Memory, recall } from "./ui/memory.js";
import { PositionsPanel } from "./ui/positions-panel.js";
import { showPreview } from "./ui/preview.js";
import { showRanking } from "./ui/ranking-panel.js";
import { RelatedPanel } from "./ui/related-panel.js";
import { bindRiskDesk } from "./ui/risk-desk.js";
import { SearchBox } from "./ui/search-box.js";
import { showStatus } from "./ui/status-bar.js";
import { toggleTheme } from "./ui/theme.js";
import { TimeControls } from "./ui/time-controls.js";
import { keepToastOf, toast } from "./ui/toast.js";
import { ViewFinder } from "./ui/view-finder.js";
import { WatchList } from "./ui/watch-list.js";

/** @import { Api } from "./data/api.js" */
/** @import { Cluster, GroupEvent, Result } from "./data/types.js" */
/** @import { Alert } from "./model/alerts.js" */
/** @import { Directory } from "./model/members.js" */
/** @import { Place } from "./model/place.js" */
/** @import { Context } from "./ui/context.js" */

const LONG_STEP = 60;
const YOUNG_STEPS = 15;

export class Screen {
  /** Everything that was read from the cluster, so that all of it can be dropped at once. */
  #source;
  /** @type {Context} */
  #context;
  /** The largest group of a view opens by itself, once. */
  #opensLargest = true;
  /** @type {number | undefined} The group that has opened so. */
  #offered;
  /**
   * If the open group was reached as a new crowd, the members that it last had. The panel goes
   * wherever most of them go. At first they are only the event's sample.
   * @type {string[] | null}
   */
  #crowd = null;
  /** @type {Partial<Place> | null} That crowd as it was, until it has been found live. */
  #crowdAsItWas = null;
  /** @type {Set<string>} The list views that are no longer shared, to which Back may still lead. */
  #withdrawn = new Set();
  /** @type {Result | undefined} The last that was drawn. */
  #drawn;
  #isSignedOut = false;
  #closing = new AbortController();
  #positions;
  #alerts;
  #lists;
  #desk;
  #memory;
  #watched = new WatchList({
    find: (symbol) => this.#find(symbol),
    forget: (symbol) => this.#stopWatching(symbol),
  });
  #group = new GroupPanel(
    () => this.draw(),
    (asked) => this.#learn({ asked }),
  );
  #lastTogether = new LastTogether(({ to, group }) => this.#goToGroup({ at: to, group }));
  #related = new RelatedPanel((asked) => this.#learn({ asked }));
  #search = new SearchBox((symbol) => this.#find(symbol));
  #table = new GroupTable((id) => this.#choose(id));
  #events = new EventList((event) => this.#visitEvent(event));
  #time = new TimeControls({
    step: (steps) => this.#navigation.step(steps),
    jump: (at) => this.#navigation.go({ at }, "earlier"),
    goLive: () => this.#navigation.go({ at: undefined }),
    rezoned: () => {
      this.#alerts.redraw();
      this.#memory.show();
      this.#learn({});
    },
  });

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {Directory} directory
   */
  constructor(api, cluster, directory) {
    const kept = recall();
    this.#positions = new PositionsPanel(
      kept,
      (book) => this.#learn({ book }),
      (id) => this.#choose(id),
      (before, holdings) => {
        this.#memory.replaceHoldings(before, holdings);
        const { layouts } = this.#positions;
        this.#memory.amend((stored) => ({ layouts: { ...stored.layouts, ...layouts } }));
        this.#memory.show();
      },
    );
    this.#alerts = new AlertsPanel(
      { share: kept?.share ?? null, desktop: kept?.desktop ?? false },
      (change) => this.#memory.amend(() => change),
      (alert) => this.#visit(alert),
      toast,
    );
    this.#memory = new Memory(
      () => ({
        ...this.#alerts.preferences,
        watched: this.#context.watched,
        holdings: this.#positions.holdings,
        layouts: this.#positions.layouts,
      }),
      toast,
    );
    const book = this.#positions.books[0] ?? null;
    const watched = kept?.watched ?? [];
    this.#context = {
      directory,
      carried: null,
      keyOf: anyCase,
      book,
      symbol: "",
      asked: "",
      watched,
    };
    this.#memory.show();
    this.#source = this.#connect(api, cluster);
    document.addEventListener("visibilitychange", () => this.draw());
    // Back leads to a place that the user chose, which no crowd may take over.
    addEventListener("popstate", () => (this.#crowd = null), { capture: true });
    this.#bindButtons();
    this.#lists = this.#bindLists();
    this.#desk = this.#bindBooks(this.#lists.editor);
    this.#bindKeys();
    this.draw();
  }

  /**
   * Drops all that was of the last cluster. The user's positions and watched symbols stay.
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {Directory} directory
   */
  moveTo(api, cluster, directory) {
    this.#disconnect();
    clearAddress();
    this.#source = this.#connect(api, cluster);
    this.#opensLargest = true;
    this.#crowd = null;
    this.#alerts.clear();
    this.#search.clear();
    this.#learn({ directory, symbol: "", asked: "" });
    toast("Another cluster now answers at this address. The screen has started again on it.");
  }

  /** It reads and draws nothing more. */
  close() {
    this.#closing.abort();
    this.#disconnect();
  }

  #disconnect() {
    this.#navigation.close();
    this.#source.inquiries.close();
    this.#source.study.close();
    this.#source.watch.close();
    this.#source.shares.close();
    withdrawNotifications();
  }

  /** @param {boolean} isSignedOut */
  setSignedOut(isSignedOut) {
    this.#isSignedOut = isSignedOut;
    this.draw();
  }

  /** @returns {void} */
  draw() {
    if (this.#closing.signal.aborted) return;
    const { isWithdrawn, view: shown, scene: now } = this.#navigation.live;
    if (isWithdrawn || (now.problem && this.#withdrawn.has(shown))) return this.#forgetView(shown);
    if (this.#source.rewinds !== this.#navigation.rewinds) this.#forgetAnswers();
    const { cluster, study, symbols, inquiries, watch } = this.#source;
    const { place, events, live } = this.#navigation;
    const scene = this.#scene;
    const { result } = scene;
    if (result && !this.#settleGroup(result, scene.history)) return;
    const heir = this.#followCrowd(result, place.group);
    if (heir === null) return this.#goToGroup(this.#crowdAsItWas ?? {});
    if (heir !== place.group) return this.#open(heir);
    keepToastOf(place);
    if (result) symbols.follow(result);
    if (result && live.range) {
      // Only the API tells the events of a window that is warming up from none.
      events.follow(result.version, live.range, result.warming_up ? undefined : result.events);
    }
    if (symbols.known !== this.#context.carried) {
      this.#context = { ...this.#context, carried: symbols.known };
    }
    if (symbols.keyOf !== this.#context.keyOf) {
      const book = this.#positions.rematch(symbols.keyOf, this.#context.book);
      this.#context = { ...this.#context, keyOf: symbols.keyOf, book };
    }
    const context = this.#context;
    setAttributes(document.body, { "data-sectors": context.directory.hasSectors });
    showStatus(scene, cluster, place.view);
    showFooter(result, live.range);
    this.#watched.show(scene, context);
    this.#time.show(place.at ?? result?.version);
    const view = cluster.views.find(({ name }) => name === place.view);
    const newIds = recentRises(events.events, result)
      .filter(({ kind }) => view?.emerging || kind === "formed")
      .map(({ id }) => id);
    showPreview(inquiries.preview, scene, view, live.range?.last);
    this.#table.show(scene, place.group, newIds, context);
    this.#related.show(inquiries.related, scene, place.group, context);
    this.#group.show(study, scene, place.group, context);
    this.#lastTogether.show(inquiries.lastSpell, study.findings);
    const ranks = watch.hasBooks && place.book === undefined;
    showRanking(inquiries.ranking, scene, ranks ? place.group : undefined, cluster);
    showBook(inquiries.book, scene, place, cluster);
    this.#desk.inbox.show();
    this.#events.show(events, scene, cluster.step, view);
    this.#search.show(scene, context);
    inquiries.follow(live.scene, scene);
    this.#positions.show(inquiries.picture(scene), this.#table.order, context);
    const { crowds, newest } = inquiries;
    showCrowds(crowds, (chosen) => this.#visitCrowd(chosen));
    const { books } = this.#positions;
    const interests = { books, watched: context.watched, keyOf: context.keyOf };
    this.#alerts.hold(books);
    if (newest) this.#alerts.follow(newest.result, newest.circles, interests);
  }

  get isStale() {
    return Boolean(this.#scene.stale);
  }

  get #navigation() {
    return this.#source.navigation;
  }

  /** The stream cannot tell a publisher that refuses it from one that is down. */
  get #scene() {
    const { scene } = this.#navigation;
    if (!this.#isSignedOut || !scene.stale) return scene;
    return { ...scene, stale: { ...scene.stale, reason: "signed out" } };
  }

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   */
  #connect(api, cluster) {
    const draw = () => this.draw();
    const navigation = new Navigation(api, cluster, draw);
    const [study, symbols] = [new Study(api, draw), new FeedSymbols(api, draw)];
    const inquiries = new Inquiries(api, cluster, draw);
    const watch = new RiskWatch(api.risk, draw);
    /** @type {() => string[]} */
    const held = () =>
      [
        ...cluster.views.map(({ name }) => name),
        ...this.#alerts.views,
        this.#lists.editor.viewId ?? "",
      ].filter((id) => isAnothers(id, cluster));
    const shares = new ShareWatch(api, held, (withdrawn) => this.#obeyShares(withdrawn));
    return { api, cluster, navigation, study, symbols, inquiries, watch, shares, rewinds: 0 };
  }

  /**
   * Chooses the open group, if the result calls for that. An id alone does not name a group: a
   * restored log, or a list view that is made again, may give it to another.
   * @param {Result} result
   * @param {boolean} [isPast]
   * @returns {boolean} False if it has changed the place, which has then been drawn.
   */
  #settleGroup(result, isPast) {
    const { group: id, since } = this.#navigation.place;
    const listed = result.groups.find((group) => group.id === id);
    const before = this.#drawn;
    this.#drawn = result;
    const isEdited =
      !isPast && before?.view === result.view && before.definition !== result.definition;
    // A crowd soon leaves an emerging view, and the user has not asked for this one.
    const isOver = !isPast && result.emerging && id === this.#offered;
    if (listed && since === undefined) this.#open(id, listed.since);
    else if (listed && listed.since !== since) {
      this.#open(undefined);
      toast(`That group is not listed here. The #${id} of this version is another.`);
    } else if ((isEdited || isOver) && id !== undefined && !listed) {
      [this.#opensLargest, this.#crowd] = [true, null];
      this.#navigation.open(undefined);
    } else if (this.#opensLargest && result.groups.length > 0) {
      this.#offered = id === undefined ? result.groups[0].id : undefined;
      this.#open(id ?? result.groups[0].id, since);
    } else return true;
    return false;
  }

  /** What was read before the log lost versions may be of those. */
  #forgetAnswers() {
    const [source, draw] = [this.#source, () => this.draw()];
    source.inquiries.close();
    source.study.close();
    source.inquiries = new Inquiries(source.api, source.cluster, draw);
    source.study = new Study(source.api, draw);
    source.watch.renew();
    source.rewinds = source.navigation.rewinds;
  }

  /** @param {string[]} withdrawn List views that are no longer shared with this user. */
  #obeyShares(withdrawn) {
    const { cluster, inquiries } = this.#source;
    if (!cluster.ticket) return;
    for (const view of withdrawn) this.#forgetView(view);
    this.#lists.finder.renew();
    this.#desk.books.renew();
    const ranked = inquiries.ranking.outcome?.answer?.books ?? [];
    if (ranked.some(({ id }) => isAnothers(id, cluster))) inquiries.ranking.renew();
    if (isAnothers(this.#navigation.place.book ?? "", cluster)) inquiries.book.renew();
  }

  /** @param {string} view A list view that this user may no longer read. */
  #forgetView(view) {
    const { cluster } = this.#source;
    const { editor } = this.#lists;
    this.#withdrawn.add(view);
    cluster.views = cluster.views.filter(({ name, id }) => !id || name !== view);
    this.#alerts.forget(view);
    withdrawNotifications((other) => other === view);
    if (editor.viewId === view) editor.clear();
    if (view !== this.#navigation.place.view) return this.draw();
    [this.#opensLargest, this.#crowd] = [true, null];
    this.#navigation.replace({ view: cluster.views[0].name });
    toast("The list view that was on show is no longer yours to see.");
  }

  #bindButtons() {
    onItem(byId("views"), "click", (view) => this.#showView(view));
    byId("close-group").onclick = () => this.#choose(undefined);
    byId("download").onclick = () => download(this.#source);
    byId("copy-link").onclick = () => copyLink(this.#source);
    byId("theme").onclick = toggleTheme;
    byId("show-help").onclick = () => /** @type {HTMLDialogElement} */ (byId("help")).showModal();
  }

  #bindLists() {
    const editor = new ListEditor({
      source: () => ({ ...this.#source, context: this.#context, books: this.#positions.books }),
      learnSymbols: () => this.#source.symbols.require(),
      saved: (id) => {
        this.#showView(id);
        // What was saved has no past.
        this.#navigation.go({ at: undefined });
      },
      dropped: (id) => {
        const { cluster } = this.#source;
        // The stream may already have taken it out of the cluster's views.
        if (labelOf(id, cluster) === labelOf(this.#navigation.place.view, cluster)) {
          this.#showView(cluster.views[0].name);
        }
        cluster.views = cluster.views.filter((view) => view.id !== id);
        toast("Dropped the view. Links to its history go on working.");
        this.draw();
      },
      tell: toast,
    });
    const finder = new ViewFinder(
      () => this.#source,
      (id) => this.#showView(id),
      (id) => editor.open(id),
    );
    byId("edit-list").onclick = () => editor.open(this.#navigation.place.view);
    return { editor, finder };
  }

  /** @param {ListEditor} editor */
  #bindBooks(editor) {
    byId("rank-by").onchange = () => this.draw();
    byId("close-book").onclick = () => this.#navigation.go({ book: undefined });
    onItem(
      part(byId("ranking"), "ranks"),
      "click",
      (book) => book && this.#navigation.go({ book }),
    );
    onItem(part(byId("book"), "by-group"), "click", (id) => this.#choose(Number(id)));
    onItem(part(byId("book"), "by-name"), "click", (asked) => this.#learn({ asked }));
    return bindRiskDesk({
      source: () => {
        const [{ books, holdings }, { desktop }] = [this.#positions, this.#alerts.preferences];
        return { ...this.#source, context: this.#context, books, holdings, desktop };
      },
      newList: (name, symbols) => editor.open(undefined, { name, symbols }),
      completePositions: () => this.#positions.completeForSaving(),
      visit: (place) => this.#goToGroup(place),
    });
  }

  #bindKeys() {
    const press = (/** @type {string} */ id) => () => byId(id).click();
    bindKeys(this.#closing.signal, {
      ArrowDown: () => this.#openNeighbour(1),
      ArrowUp: () => this.#openNeighbour(-1),
      ArrowLeft: ({ shiftKey }) => this.#navigation.step(shiftKey ? -LONG_STEP : -1),
      ArrowRight: ({ shiftKey }) => this.#navigation.step(shiftKey ? LONG_STEP : 1),
      Escape: press("close-group"),
      "/": () => this.#search.focus(),
      "?": press("show-help"),
      a: press("show-preferences"),
      b: press("show-books"),
      c: press("copy-link"),
      d: press("download"),
      f: press("show-lists"),
      g: () => this.#time.focus(),
      i: press("show-inbox"),
      l: press("go-live"),
      p: press("load-positions"),
      t: press("theme"),
      v: () => {
        const names = this.#source.cluster.views.map(({ name }) => name);
        this.#showView(names[(names.indexOf(this.#navigation.place.view) + 1) % names.length]);
      },
    });
  }

  /** @param {Partial<Context>} change */
  #learn(change) {
    this.#context = { ...this.#context, ...change };
    this.draw();
  }

  /**
   * @param {Result | undefined} result
   * @param {number | undefined} id The open group.
   * @returns {number | undefined | null} The one that should be open. Null if the crowd is gone.
   */
  #followCrowd(result, id) {
    if (!this.#crowd || !result || id === undefined) return id;
    const heir = heirOf(this.#crowd, result.groups) ?? result.groups.find((one) => one.id === id);
    if (!heir && this.#crowdAsItWas) return null;
    [this.#crowd, this.#crowdAsItWas] = [heir?.members ?? this.#crowd, null];
    return heir?.id ?? id;
  }

  /**
   * Watches the symbol, asks about it, and opens its group. If it has none, no other group stays
   * open as if it were the answer.
   * @param {string} symbol
   */
  #find(symbol) {
    if (!symbol) return this.#learn({ symbol, asked: "" });
    const { watched, carried, keyOf } = this.#context;
    // It goes first, where there is always room.
    const watching = (/** @type {string[]} */ some) => [
      symbol,
      ...some.filter((other) => !holds([other], symbol, keyOf)),
    ];
    this.#memory.amend((kept) => ({ watched: watching(kept.watched) }));
    this.#crowd = null;
    this.#learn({ symbol, asked: symbol, watched: watching(watched) });
    this.#open(whereIs(symbol, this.#scene, carried, keyOf).id);
  }

  /** @param {string} symbol */
  #stopWatching(symbol) {
    const { watched, symbol: found } = this.#context;
    const without = (/** @type {string[]} */ some) => some.filter((other) => other !== symbol);
    this.#memory.amend((kept) => ({ watched: without(kept.watched) }));
    this.#learn({ watched: without(watched), symbol: found === symbol ? "" : found });
  }

  /**
   * Opens the alert's group: live if it is still listed, and otherwise as it was.
   * @param {Alert} alert
   */
  #visit({ view, version, id, since }) {
    const { result } = this.#navigation.live.scene;
    const isListed =
      result?.view === view &&
      result.groups.some((group) => group.id === id && group.since === since);
    this.#goToGroup({ view, at: isListed ? undefined : version, group: id, since });
  }

  /** @param {GroupEvent} event */
  #visitEvent({ version, listed_at, id }) {
    this.#goToGroup({ at: listed_at, group: id });
    if (listed_at === undefined || listed_at >= version) return;
    const [then, now] = [moment(listed_at, version), clock(version)];
    toast(
      `This is #${id} as it was listed at ${then}, before the event of ${now}.`,
      this.#navigation.place,
    );
  }

  /**
   * A young crowd changes its id as its pieces merge, so it is sought by its members. An older one
   * may have left the view, and is shown as it was.
   * @param {GroupEvent & {view: string, age: number}} crowd
   */
  #visitCrowd({ view, id, listed_at, age, sample }) {
    const asItWas = { view, at: listed_at, group: id };
    this.#opensLargest = false;
    if (age > YOUNG_STEPS * this.#source.cluster.step) return this.#goToGroup(asItWas);
    this.#goToGroup({ ...asItWas, at: undefined });
    [this.#crowd, this.#crowdAsItWas] = [sample, asItWas];
    this.draw();
  }

  /** @param {Partial<Place>} place */
  #goToGroup(place) {
    [this.#crowd, this.#offered] = [null, undefined];
    this.#learn({ asked: "" });
    this.#navigation.go({ since: undefined, ...place });
  }

  /**
   * Opens a group at the user's wish, which makes it the subject in place of any symbol.
   * @param {number | undefined} id
   */
  #choose(id) {
    [this.#crowd, this.#offered] = [null, undefined];
    this.#context = { ...this.#context, asked: "" };
    this.#open(id);
  }

  /** @type {(id: number | undefined, since?: number) => void} */
  #open(id, since) {
    this.#opensLargest = false;
    this.#navigation.open(id, since);
  }

  /** @param {number} offset */
  #openNeighbour(offset) {
    const { order } = this.#table;
    const place = order.indexOf(this.#navigation.place.group ?? 0);
    const id = order[place < 0 ? 0 : place + offset];
    if (id === undefined) return;
    this.#choose(id);
    this.#table.focus(id);
  }

  /** @param {string} view */
  #showView(view) {
    const { place, scene } = this.#navigation;
    if (view === place.view && !scene.problem) return;
    this.#opensLargest ||= place.group !== undefined;
    this.#crowd = null;
    this.#navigation.go({ view, group: undefined, since: undefined });
  }
}
