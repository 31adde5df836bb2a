import assert from "node:assert/strict";
import { test } from "node:test";

import { base58 } from "@scure/base";
import { connect, generateKey, getPublicKey } from "cuvane";
import { findUsdcAccount } from "cuvane/solana";

import { startCluster } from "./support/cluster.js";

const platform = await connect((await startCluster()).config);

test("a removal fails if the address's USDC account or owner stays denied", async () => {
  for (let round = 0; round < 8; round++) {
    const owner = base58.encode(Buffer.from(getPublicKey(generateKey()), "hex"));
    const pair = [owner, await findUsdcAccount(owner)];
    await platform.updateDeniedPayees({ add: pair });
    for (const address of pair) {
      await assert.rejects(platform.updateDeniedPayees({ remove: [address] }), {
        code: "invalid_request",
        message: /pass both/,
      });
    }
    assert.equal((await platform.getDeniedPayees()).payees.length, 2);
    await platform.updateDeniedPayees({ add: [owner], remove: pair.slice(1) });
    await platform.updateDeniedPayees({ remove: pair });
    assert.deepEqual((await platform.getDeniedPayees()).payees, []);
  }
});
