// The page's address, and its entries in the tab's history.
//
// Those entries outlast a sign-out, and a page cannot delete them. So one that names a list view or a
// book says whose it is, and shows its place to nobody else.

import { formatPlace } from "../model/place.js";

/** @import { Place } from "../model/place.js" */
/** @import { Cluster } from "./types.js" */

/** @type {string | undefined} Undefined until somebody is signed in. */
let user;

/**
 * @param {"pushState" | "replaceState"} how
 * @param {Place} place
 * @param {Cluster} cluster
 */
export function writeAddress(how, place, { views }) {
  const search = formatPlace(place);
  const isPublic =
    !user || (!place.book && views.some(({ name, id }) => !id && name === place.view));
  history[how](isPublic ? null : { user, search }, "", search);
}

export function clearAddress() {
  history.replaceState(null, "", location.pathname);
}

/** @param {string | undefined} name Who is signed in from now on. */
export function showAddressesTo(name) {
  user = name;
  const { state } = history;
  if (state)
    history.replaceState(state, "", state.user === user ? state.search : location.pathname);
}

/** Call it before anything reads the address. */
export function guardAddresses() {
  showAddressesTo(undefined);
  addEventListener("popstate", () => showAddressesTo(user));
}
