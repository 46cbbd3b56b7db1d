import js from "@eslint/js";
import globals from "globals";

const markup = ["innerHTML", "outerHTML", "insertAdjacentHTML"];
const network = ["fetch", "WebSocket", "XMLHttpRequest", "EventSource"];

export default [
  { ignores: ["public/vendor"] },
  js.configs.recommended,
  { files: ["test/**"], languageOptions: { globals: globals.node } },
  {
    files: ["public/**"],
    languageOptions: { globals: globals.browser },
    rules: {
      "max-lines-per-function": ["error", 70],
      "no-restricted-properties": ["error", ...markup.map((property) => ({ property }))],
      "no-restricted-globals": ["error", ...network],
    },
  },
  // Only these two reach the network.
  { files: ["public/data/{api,stream}.js"], rules: { "no-restricted-globals": "off" } },
];
