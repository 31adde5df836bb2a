// The frames of POST /v1/payments/stream. Each starts with the size of its remainder and an item ID.

import type { HttpRequest, HttpResponse } from "./message.js";

const SIZE_LENGTH = 4;
const MAX_FRAME_SIZE = 32 << 10;
const FIXED_FIELDS_SIZE = 125;
const FLAG_RECOVERY_TIME = 2;

/** The status of a frame that answers no item. Its ID is 1 if the node completes payments, and otherwise 0. */
export const STATUS_KEEP_ALIVE = 0;
/** The status of a frame that asks the client to end its request. */
export const STATUS_CLOSING = 1;

export interface AnswerFrame extends HttpResponse {
  id: number;
}

/** Returns the frame that is equivalent to a single call with `headers`. */
export function encodeRequestFrame(id: number, { target, body }: HttpRequest, headers: Record<string, string>): Buffer {
  const recoveryTime = BigInt(headers["Cuvane-Recovery-Time"] ?? 0);
  const targetOffset = FIXED_FIELDS_SIZE + (recoveryTime > 0 ? 8 : 0) + 2;
  const bodyOffset = targetOffset + Buffer.byteLength(target);
  const frame = Buffer.allocUnsafe(bodyOffset + Buffer.byteLength(body)).fill(0, 0, targetOffset);
  frame.writeUInt32BE(frame.length - SIZE_LENGTH);
  frame.writeBigUInt64BE(BigInt(id), 4);
  frame.writeUInt8(Number("Cuvane-Require-Receipt" in headers) | (recoveryTime > 0 ? FLAG_RECOVERY_TIME : 0), 12);
  frame.writeBigInt64BE(BigInt(headers["Cuvane-Timestamp"] ?? 0), 13);
  frame.writeBigInt64BE(BigInt(headers["Cuvane-Deadline"] ?? 0), 21);
  frame.write(headers["Cuvane-Key"] ?? "", 29, "hex");
  frame.write(headers["Cuvane-Signature"] ?? "", 61, "hex");
  if (recoveryTime > 0) {
    frame.writeBigUInt64BE(recoveryTime, FIXED_FIELDS_SIZE);
  }
  frame.writeUInt16BE(bodyOffset - targetOffset, targetOffset - 2);
  frame.write(target, targetOffset);
  frame.write(body, bodyOffset);
  return frame;
}

/** Splits a response into frames, in bounded memory. */
export class AnswerDecoder {
  #remainder: Buffer = Buffer.alloc(0);

  /** Returns the frames that `chunk` completes. It throws a RangeError for a malformed one. */
  decodeChunk(chunk: Buffer): AnswerFrame[] {
    const answers = [];
    let data = this.#remainder.length > 0 ? Buffer.concat([this.#remainder, chunk]) : chunk;
    while (data.length >= SIZE_LENGTH) {
      const size = data.readUInt32BE();
      if (size > MAX_FRAME_SIZE) {
        throw new RangeError(`a frame has ${size} bytes, and the maximum is ${MAX_FRAME_SIZE}`);
      }
      if (data.length < SIZE_LENGTH + size) {
        break;
      }
      answers.push(decodeAnswer(data.subarray(SIZE_LENGTH, SIZE_LENGTH + size)));
      data = data.subarray(SIZE_LENGTH + size);
    }
    this.#remainder = data;
    return answers;
  }
}

function decodeAnswer(frame: Buffer): AnswerFrame {
  const leaderEnd = 16 + frame.readUInt16BE(14);
  const receiptEnd = leaderEnd + 2 + frame.readUInt16BE(leaderEnd);
  if (receiptEnd > frame.length) {
    throw new RangeError("a frame ends inside its receipt");
  }
  return {
    id: Number(frame.readBigUInt64BE()),
    status: frame.readUInt16BE(8),
    retryAfterMs: 1000 * frame.readUInt32BE(10),
    leaderUrl: frame.toString("utf8", 16, leaderEnd) || undefined,
    receipt: frame.toString("utf8", leaderEnd + 2, receiptEnd) || undefined,
    body: frame.toString("utf8", receiptEnd),
  };
}
