import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { base58 } from "@scure/base";
import { connect } from "cuvane";
import { findUsdcAccount } from "cuvane/solana";

import { PAYEES, startCluster } from "./support/cluster.js";
import { startProxies } from "./support/proxy.js";

const cluster = await startCluster();
const account = await findUsdcAccount(PAYEES.solana);

test("a removal that one shard's list rejects changes no shard", async (context) => {
  const proxies = await startProxies(context, cluster);
  const platform = await connect({ ...cluster.config, urls: proxies.urls });
  await platform.replaceDeniedPayees([PAYEES.solana, account]);
  proxies.intercept = ({ path, forward }) =>
    path?.includes("/shards/0/")
      ? { status: 403, body: JSON.stringify({ status: 403, code: "forbidden" }) }
      : forward();
  await assert.rejects(platform.replaceDeniedPayees([account]));
  proxies.intercept = ({ forward }) => forward();
  proxies.requests.length = 0;

  await assert.rejects(platform.updateDeniedPayees({ remove: [account] }), { code: "invalid_request" });
  assert.equal(proxies.requests.filter(({ method }) => method === "PUT").length, 0);
});

test("the check of a removal lets the event loop run between its derivations", async (context) => {
  const entryCount = 500;
  const platform = await connect(cluster.config);
  const others = Array.from({ length: entryCount }, () => base58.encode(randomBytes(32)));
  await platform.replaceDeniedPayees([account, ...others]);
  // Each derivation decodes the mint's address once.
  const decode = base58.decode.bind(base58);
  let [derivationCount, countInIteration, maxCountInIteration] = [0, 0, 0];
  context.mock.method(base58, "decode", (text: string) => {
    if (text === "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v") {
      derivationCount++;
      maxCountInIteration = Math.max(maxCountInIteration, ++countInIteration);
      setImmediate(() => (countInIteration = 0));
    }
    return decode(text);
  });
  await platform.updateDeniedPayees({ remove: [account] });
  assert.ok(derivationCount >= entryCount, `${derivationCount} derivations`);
  assert.ok(maxCountInIteration <= 10, `${maxCountInIteration} derivations in one iteration`);
});
