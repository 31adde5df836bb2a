import { hash } from "node:crypto";

/**
 * Replaces the random boundary of an encoded FormData by a hash of its parts. A retry then sends the same bytes,
 * which the digest in a stored MPP challenge requires.
 */
export async function fixFormBoundary(headers: Headers, body: Blob): Promise<{ headers: Headers; body: Blob }> {
  const randomBoundary = /^multipart\/form-data; boundary=(.+)$/.exec(headers.get("Content-Type") ?? "")?.[1];
  if (randomBoundary === undefined) {
    return { headers, body };
  }
  const parts = Buffer.from(await body.arrayBuffer())
    .toString("latin1")
    .split(randomBoundary);
  const boundary = hash("sha256", parts.join());
  const fixedHeaders = new Headers(headers);
  fixedHeaders.set("Content-Type", `multipart/form-data; boundary=${boundary}`);
  return { headers: fixedHeaders, body: new Blob([Buffer.from(parts.join(boundary), "latin1")]) };
}
