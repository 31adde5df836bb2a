// Reads the bodies of a seller's responses, up to a limit.

/** The reference x402 client's limit on the body of a response with offers. */
const MAX_BODY_SIZE = 1 << 20;

/** Passes on at most MAX_BODY_SIZE bytes. It throws at a longer body, and cancels the rest. */
async function readChunks({ body }: Response, addChunk: (chunk: Uint8Array) => void): Promise<void> {
  let size = 0;
  for await (const chunk of (body ?? []) as unknown as AsyncIterable<Uint8Array>) {
    addChunk(chunk.subarray(0, MAX_BODY_SIZE - size));
    size += chunk.length;
    if (size > MAX_BODY_SIZE) {
      throw new RangeError(`the body has more than ${MAX_BODY_SIZE} bytes`);
    }
  }
}

/** A network error, which says nothing about the body's content. Its `cause` is that of `fetch`. */
export class InterruptedBodyError extends TypeError {
  constructor(cause: unknown) {
    super("the connection to the seller failed inside its response", { cause });
  }
}

export async function readJsonBody(response: Response): Promise<unknown> {
  const chunks: Uint8Array[] = [];
  await readChunks(response, (chunk) => chunks.push(chunk)).catch((error: unknown) => {
    throw error instanceof RangeError ? error : new InterruptedBodyError(error);
  });
  return new Response(Buffer.concat(chunks)).json();
}

/**
 * Consumes `response`, and returns a function that makes copies with the part of its body that could be read.
 * `Response.clone` would leave a branch open, whose later abort is an unhandled rejection in Node.js 20 and 22.
 */
export async function bufferResponse(response: Response): Promise<() => Response> {
  const chunks: Uint8Array[] = [];
  await readChunks(response, (chunk) => chunks.push(chunk)).catch(() => undefined);
  const { status, headers, url } = response;
  return () => Object.defineProperty(new Response(Buffer.concat(chunks), { status, headers }), "url", { value: url });
}
