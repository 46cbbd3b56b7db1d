// Signs in if need be, starts the screen, and keeps its ticket current. If another cluster takes
// this one's address, it starts the screen again on that one.

import { clearAddress, guardAddresses, showAddressesTo } from "./data/address.js";
import { Api, OTHER_CLUSTER, SIGNED_OUT, askSession, reachHome } from "./data/api.js";
import { originsOf, reasonOf, signIn } from "./data/api.js";
import { Paced } from "./data/paced.js";
import { Session } from "./data/session.js";
import { Directory } from "./model/members.js";
import { Screen } from "./screen.js";
import { byId, setText } from "./ui/dom.js";
import { forget, forgetOnHost, recall, recallAnyones, rememberFor } from "./ui/memory.js";
import { restoreTheme } from "./ui/theme.js";
import { toast } from "./ui/toast.js";

/** @import { Cluster } from "./data/types.js" */

const RETRY_MS = 2000;
const REFRESH_MS = 60_000;

const signInDialog = /** @type {HTMLDialogElement} */ (byId("sign-in"));
const refreshing = new Paced(refresh, RETRY_MS);
/** @type {{api: Api, cluster: Cluster, screen: Screen} | undefined} The cluster is updated in place. */
let running;
let isReplaced = false;
/** @type {string | null} From this tab's last sign-in. It serves where the cookie is refused. */
let ticket = null;
const session = new Session(
  () => running,
  (isRevoked) => {
    // Another user may have signed in since, in another tab.
    if (isRevoked && recall()) forgetEverywhere();
    leave();
  },
);
const emptyBody = document.body.cloneNode(true);
let hasLeft = false;

/**
 * Loading the page anew leaves nothing of the session: no ticket, stream, result or position. That
 * needs the page's own publisher, so the page is emptied first.
 * @param {string | null} [signedOut] As for reachHome().
 */
async function leave(signedOut) {
  if (hasLeft) return;
  hasLeft = true;
  running?.screen.close();
  running = undefined;
  document.body.replaceWith(emptyBody);
  document.title = "comove";
  // The address may name a private view, and the next user may be another.
  showAddressesTo(undefined);
  clearAddress();
  setText(byId("facts"), "Signed out. Waiting for the publisher at this address.");
  await reachHome(signedOut);
  location.reload();
}

async function refresh() {
  if (hasLeft) return;
  try {
    if (running && !isReplaced) await renew(running);
    else await start();
    // The user may have signed in in another tab.
    signInDialog.close();
    running?.screen.setSignedOut(false);
    if (running && !running.cluster.user && !running.cluster.pass) refreshing.soon();
  } catch (error) {
    if (!running && !signInDialog.open && !hasLeft) {
      setText(byId("facts"), `Cannot start: ${reasonOf(error)}. Trying again.`);
    }
    refreshing.soon();
  }
}

/** @param {{api: Api, cluster: Cluster}} held */
async function renew({ api, cluster }) {
  const now = await api.cluster();
  // What the screen holds may be private to the user before.
  if (now.user !== cluster.user) leave();
  cluster.ticket = now.ticket;
  cluster.pass = now.pass ?? cluster.pass;
}

/** Starts on whichever cluster answers at the page's own address. */
async function start() {
  /** @type {Api} */
  const api = new Api((status) => {
    if (status === SIGNED_OUT) askForToken();
    if (status !== OTHER_CLUSTER || api !== running?.api) return;
    isReplaced = true;
    refreshing.soon();
  });
  api.ticket = ticket;
  const cluster = await api.cluster();
  const directory = new Directory(await api.instruments());
  isReplaced = false;
  if (running && cluster.user !== running.cluster.user) leave();
  if (hasLeft || cluster.id === running?.cluster.id) return;
  rememberFor(cluster.user);
  showAddressesTo(cluster.user);
  running?.screen.moveTo(api, cluster, directory);
  running = { api, cluster, screen: running?.screen ?? new Screen(api, cluster, directory) };
}

function forgetEverywhere() {
  forget();
  const others = running ? originsOf(running.cluster).slice(1) : [];
  if (others.some((other) => new URL(other).hostname === location.hostname)) forgetOnHost();
}

byId("sign-out").onclick = async () => {
  try {
    await session.signOut();
    forgetEverywhere();
    leave(running?.cluster.ticket);
  } catch {
    toast("You are still signed in: the cluster does not answer.");
  }
};

function askForToken() {
  if (signInDialog.open || hasLeft) return;
  const again =
    "The cluster no longer accepts this sign-in: its token has changed, or its time is up.";
  setText(byId("sign-in-error"), running ? again : "");
  signInDialog.showModal();
  running?.screen.setSignedOut(true);
  session.check();
  offerToErase();
  askSession().then((answer) => {
    byId("sign-on").hidden = !answer?.sign_on;
    if (answer?.revoked) forgetEverywhere();
    offerToErase();
  });
}

/** It may be of a user who can no longer sign in. */
function offerToErase() {
  byId("erase-offer").hidden = !recallAnyones();
}

byId("erase").onclick = () => {
  forgetEverywhere();
  offerToErase();
  byId("token").focus();
};

byId("sign-on").onclick = () =>
  location.assign(`v1/sign-on?page=${encodeURIComponent(location.href)}`);

byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const token = /** @type {HTMLInputElement} */ (byId("token"));
  const problem = await signIn(token.value).then(
    (given) => {
      if (given === null)
        return "That is not this cluster's view token, nor a named token that may read.";
      ticket = given;
      if (running) running.api.ticket = given;
      return "";
    },
    (error) =>
      error.status
        ? "The publisher cannot check the token now. Try again."
        : "The publisher does not answer.",
  );
  token.value = "";
  setText(byId("sign-in-error"), problem);
  if (!problem) signInDialog.close();
};
signInDialog.onclose = () => refreshing.now();

guardAddresses();
restoreTheme();
// What a sign-out has ended must not wait for the next sign-in to be erased.
recallAnyones();
refreshing.now();
setInterval(() => refreshing.soon(), REFRESH_MS);
// A restore may have brought another pass, and a browser is not told why a stream is refused.
setInterval(() => running?.cluster.pass && running.screen.isStale && refreshing.soon(), RETRY_MS);
