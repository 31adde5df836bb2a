import { createServer } from "node:http";
import type { TestContext } from "node:test";

import { decodePaymentSignatureHeader, encodePaymentRequiredHeader } from "@x402/core/http";
import type { PaymentPayload, PaymentRequirements, SchemeNetworkFacilitator } from "@x402/core/types";

import { startServer } from "./server.js";

export interface Seller {
  url: string;
  offer: PaymentRequirements;
  /** The payload of every paid request, in order of arrival. */
  payloads: PaymentPayload["payload"][];
  /** Makes the seller settle the next payment and then close the connection without an answer. */
  dropsNextResponse: boolean;
}

/** Sells one resource. It delivers again for a payload that it has settled, and settles every new one. */
export async function startSeller(
  context: TestContext,
  offer: PaymentRequirements,
  facilitator: SchemeNetworkFacilitator,
): Promise<Seller> {
  const seller: Seller = { url: "", offer: { ...offer }, payloads: [], dropsNextResponse: false };
  const settlements = new Map<string, ReturnType<SchemeNetworkFacilitator["settle"]>>();
  const host = await startServer(context, createServer(), async (request, response) => {
    const header = request.headers["payment-signature"];
    if (typeof header !== "string") {
      const required = { x402Version: 2, resource: { url: seller.url }, accepts: [seller.offer] };
      response.writeHead(402, { "Payment-Required": encodePaymentRequiredHeader(required) }).end();
      return;
    }
    const payment = decodePaymentSignatureHeader(header);
    seller.payloads.push(payment.payload);
    const key = JSON.stringify(payment.payload);
    const settlement = settlements.get(key) ?? facilitator.settle(payment, seller.offer);
    settlements.set(key, settlement);
    const result = await settlement;
    if (seller.dropsNextResponse) {
      seller.dropsNextResponse = false;
      response.destroy();
    } else {
      response.writeHead(result.success ? 200 : 402).end(result.success ? "the report" : JSON.stringify(result));
    }
  });
  seller.url = `http://${host}/report`;
  return seller;
}
