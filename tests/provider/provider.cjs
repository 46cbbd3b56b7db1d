// Usage: node provider.cjs PACKAGES CREDENTIALS PORT REDIRECT...
// A provider at which anyone signs in with any password. Ann and Bob have teams.
const { readFileSync } = require("node:fs");
const { createServer } = require("node:https");

const [packages, credentials, port, ...redirects] = process.argv.slice(2);
const TEAMS = { ann: ["desks", "energy"], bob: ["desks", "banks"] };

import(`${packages}/oidc-provider/lib/index.js`).then(({ default: Provider }) => {
  const provider = new Provider(`https://localhost:${port}`, {
    clients: [{ client_id: "comove", client_secret: "s3cret: +%", redirect_uris: redirects }],
    claims: { openid: ["sub"], groups: ["groups"] },
    conformIdTokenClaims: false,
    pkce: { required: () => true },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, groups: TEAMS[sub] }) }),
  });
  // Its own pages would fetch a font from elsewhere.
  provider.use(async (context, next) => {
    await next();
    context.set("Content-Security-Policy", "default-src 'none'");
  });
  const [key, cert] = ["key", "pem"].map((kind) => readFileSync(`${credentials}/node.${kind}`));
  const server = createServer({ key, cert }, provider.callback());
  server.listen(Number(port), "127.0.0.1", () => console.log("listening"));
});
