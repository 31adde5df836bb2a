import assert from "node:assert/strict";
import { createHash, generateKeyPairSync } from "node:crypto";
import { mkdtemp, rm, stat } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { formatAmount, generateKey, getPublicKey, loadKey, parseAmount, parseKey, saveKey } from "cuvane";
import { formatUnits } from "viem";

test("amounts of every magnitude agree with viem and survive a round trip", () => {
  for (let seed = 0; seed < 5000; seed++) {
    const units = createHash("sha256").update(String(seed)).digest().readBigUInt64BE() >> BigInt(seed % 65);
    assert.equal(parseAmount(formatUnits(units, 6)), units);
    assert.equal(parseAmount(formatAmount(units)), units);
    assert.match(formatAmount(units), /^(0|[1-9][0-9]*)\.[0-9]{6}$/);
  }
});

test("a malformed or out-of-range amount is rejected", () => {
  for (const amount of [
    "",
    ".5",
    "1.",
    "1.0000001",
    "-1",
    "+1",
    "1e3",
    "0x10",
    " 1",
    "1\n",
    "1,000",
    "١",
    12.5,
    1n,
    null,
  ]) {
    assert.throws(() => parseAmount(amount as string), TypeError);
  }
  assert.equal(parseAmount("18446744073709.551615"), 2n ** 64n - 1n);
  assert.throws(() => parseAmount("18446744073709.551616"), RangeError);
  for (const units of [-1n, 2n ** 64n, 1]) {
    assert.throws(() => formatAmount(units as bigint), RangeError);
  }
});

test("a key file is private, is never replaced, and must hold an Ed25519 key", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "cuvane-key-"));
  context.after(() => rm(directory, { recursive: true }));
  const [path, key] = [join(directory, "agent.pem"), generateKey()];
  await saveKey(key, path);
  await assert.rejects(saveKey(generateKey(), path), { code: "EEXIST" });
  assert.equal((await stat(path)).mode & 0o777, 0o600);
  assert.equal(getPublicKey(await loadKey(path)), getPublicKey(key));
  await assert.rejects(loadKey(import.meta.filename), /must hold an Ed25519 key/);
  assert.throws(
    () => parseKey(generateKeyPairSync("x25519").privateKey.export({ type: "pkcs8", format: "pem" })),
    /Ed25519/,
  );
});
