import { createServer } from "node:http";
import type { TestContext } from "node:test";

import { decodePaymentSignatureHeader, encodePaymentRequiredHeader } from "@x402/core/http";
import type { PaymentPayload, PaymentRequirements, SchemeNetworkFacilitator } from "@x402/core/types";

import { startServer } from "./server.js";

export interface Seller {
  url: string;
  offer: PaymentRequirements;
  facilitator: SchemeNetworkFacilitator;
  /** Are listed before `offer`. */
  otherOffers: PaymentRequirements[];
  /** Makes the seller reject every payment with this reason. */
  rejectionReason?: string;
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
  x402Version: number,
): Promise<Seller> {
  const seller: Seller = {
    url: "",
    offer: { ...offer },
    facilitator,
    otherOffers: [],
    payloads: [],
    dropsNextResponse: false,
  };
  const settlements = new Map<string, ReturnType<SchemeNetworkFacilitator["settle"]>>();
  const host = await startServer(context, createServer(), async (request, response) => {
    const header = request.headers[x402Version === 1 ? "x-payment" : "payment-signature"];
    if (typeof header !== "string" || seller.rejectionReason !== undefined) {
      const accepts = [...seller.otherOffers, seller.offer];
      const required = { x402Version, error: seller.rejectionReason, resource: { url: seller.url }, accepts };
      if (x402Version === 1) {
        response.writeHead(402).end(JSON.stringify({ x402Version, accepts: accepts.map(convertOfferToV1) }));
      } else {
        response.writeHead(402, { "Payment-Required": encodePaymentRequiredHeader(required) }).end();
      }
      return;
    }
    const payment = decodePaymentSignatureHeader(header);
    seller.payloads.push(payment.payload);
    const key = JSON.stringify(payment.payload);
    const requirements = x402Version === 1 ? (convertOfferToV1(seller.offer) as PaymentRequirements) : seller.offer;
    const settlement = settlements.get(key) ?? facilitator.settle(payment, requirements);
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

function convertOfferToV1({ amount, network, ...terms }: PaymentRequirements): object {
  return { ...terms, maxAmountRequired: amount, network: network.startsWith("solana:") ? "solana" : "base" };
}
