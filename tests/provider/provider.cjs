// Usage: node provider.cjs PACKAGES PORT REDIRECT...
// A provider at which anyone signs in with any password. Ann and Bob have teams.
const [packages, port, ...redirects] = process.argv.slice(2);
const TEAMS = { ann: ["desks", "energy"], bob: ["desks", "banks"] };

import(`${packages}/oidc-provider/lib/index.js`).then(({ default: Provider }) => {
  const provider = new Provider(`http://localhost:${port}`, {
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
  provider.listen(Number(port), "127.0.0.1", () => console.log("listening"));
});
