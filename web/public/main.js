// Signs in if need be, starts the screen, and keeps its list of views and its ticket current.

import { Api, isRefusal, reasonOf, signIn } from "./data/api.js";
import { Paced } from "./data/paced.js";
import { Directory } from "./model/members.js";
import { Screen } from "./screen.js";
import { byId, setText } from "./ui/dom.js";
import { restoreTheme } from "./ui/theme.js";

/** @import { Cluster } from "./data/types.js" */

const RETRY_MS = 2000;
const REFRESH_MS = 60_000;

const api = new Api();
const signInDialog = /** @type {HTMLDialogElement} */ (byId("sign-in"));
const refreshing = new Paced(refresh, RETRY_MS);
/** @type {Cluster | undefined} Shared with the running screen, and updated in place. */
let cluster;

async function refresh() {
  try {
    const described = await api.cluster();
    if (cluster) {
      Object.assign(cluster, { views: described.views, ticket: described.ticket });
    } else {
      const directory = new Directory(await api.instruments());
      cluster = described;
      new Screen(api, cluster, directory);
    }
  } catch (error) {
    if (isRefusal(error, 401)) {
      if (!signInDialog.open) signInDialog.showModal();
    } else if (!cluster) {
      setText(byId("facts"), `Cannot start: ${reasonOf(error)}. Trying again.`);
      refreshing.soon();
    }
  }
}

byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const token = /** @type {HTMLInputElement} */ (byId("token"));
  const problem = await signIn(token.value).then(
    (accepted) => (accepted ? "" : "That is not this cluster's view token."),
    () => "The publisher does not answer.",
  );
  token.value = "";
  setText(byId("sign-in-error"), problem);
  if (!problem) signInDialog.close();
};
signInDialog.onclose = () => refreshing.now();

restoreTheme();
refreshing.now();
setInterval(() => refreshing.soon(), REFRESH_MS);
