// USDC on Base, with viem.

import { base64 } from "@scure/base";
import {
  bytesToHex,
  decodeFunctionData,
  encodeFunctionData,
  erc20Abi,
  getAddress,
  getTransactionType,
  hashTypedData,
  hexToBytes,
  parseSignature,
  parseTransaction,
  serializeTransaction,
  size,
  type Hex,
  type LocalAccount,
  type TransactionSerializable,
  type TransactionSerializedEIP1559,
  type TypedDataDefinition,
} from "viem";
import { toAccount } from "viem/accounts";

import { formatAmount, parseAmount } from "./amount.js";
import {
  encodeAuthorization,
  getSignedAuthorization,
  hashBaseTransaction,
  isEip1559Transaction,
  type Authorization,
} from "./authorization.js";
import type { TokenDomain } from "./builder.js";
import { AlreadySignedError, formatValue } from "./errors.js";
import { checkPurchase, signPurchase, type Purchase, type Transfer } from "./purchase.js";
import type { SignedPayment } from "./types.js";
import type { TransactionBuilder, Wallet } from "./wallet.js";

/** Covers a USDC transfer to an account without a balance. */
const DEFAULT_GAS = 100_000n;
/** Covers that too, with little to spare. The payee's balance can fall to zero after an estimate. */
const MIN_USDC_GAS = 65_000n;
const TRANSFER_SELECTOR = "0xa9059cbb";
const TRANSFER_DATA_SIZE = 68;

/** What an EIP-1559 transaction needs from the chain. Fees are in wei. */
export interface NonceAndFees {
  nonce: number;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
  /** 100,000 by default, and raised to 65,000 for USDC. Its product with `maxFeePerGas` must not exceed the policy's `max_fee_wei`. */
  gas?: bigint;
}

/** Returns the builder of EIP-1559 transfers, whose gas the wallet pays, for `Wallet.pay` and `withdraw`. */
export function createTransferBuilder(
  getNonceAndFees: (wallet: Hex) => NonceAndFees | Promise<NonceAndFees>,
): TransactionBuilder {
  return async ({ wallet, intent, otherAsset }) => {
    const {
      nonce,
      maxFeePerGas,
      maxPriorityFeePerGas,
      gas = DEFAULT_GAS,
    } = await getNonceAndFees(getAddress(wallet.address));
    const { chainId, verifyingContract } = wallet.baseToken;
    const { token, units } = otherAsset ?? { token: verifyingContract, units: parseAmount(intent.amount) };
    const payee = getAddress(intent.payee);
    const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [payee, units] });
    const call = token === undefined ? { to: payee, value: units } : { to: getAddress(token), data };
    return hexToBytes(
      serializeTransaction({
        type: "eip1559",
        chainId,
        nonce,
        maxFeePerGas,
        maxPriorityFeePerGas,
        gas: otherAsset ? gas : raiseGasLimit(gas),
        ...call,
      }),
    );
  };
}

function raiseGasLimit(gas = 0n): bigint {
  return gas < MIN_USDC_GAS ? MIN_USDC_GAS : gas;
}

/** Returns the argument of `eth_sendRawTransaction` for a payment that is an EIP-1559 transaction. */
export function getSignedTransaction(payment: SignedPayment): TransactionSerializedEIP1559 {
  const unsigned = base64.decode(payment.transaction);
  if (!isEip1559Transaction(unsigned)) {
    throw new AlreadySignedError(payment);
  }
  const signature = parseSignature(bytesToHex(base64.decode(payment.signature)));
  return serializeTransaction(parseTransaction(bytesToHex(unsigned) as TransactionSerializedEIP1559), signature);
}

/**
 * Returns a viem account for one purchase. It takes the payee and amount from what it signs: an
 * EIP-1559 USDC `transfer` or an EIP-3009 `TransferWithAuthorization`. It raises a gas limit to 65,000.
 *
 * On a retry, `signTransaction` returns the stored transaction. `signTypedData` can return only a
 * signature, so it throws AlreadySignedError unless the typed data is the stored one. A payment that
 * needs approval throws PendingApprovalError.
 */
export function createPurchaseAccount(wallet: Wallet, purchase: Purchase): LocalAccount {
  checkPurchase(wallet, "base", purchase);
  return toAccount({
    address: getAddress(wallet.payerAddress),
    signMessage: () => Promise.reject(new TypeError("a Cuvane wallet signs only USDC payments, not messages")),
    signTransaction: async (transaction) => {
      const transfer = decodeTransfer(wallet.baseToken, transaction);
      return getSignedTransaction(
        await signPurchase(
          wallet,
          purchase,
          transfer,
          hexToBytes(serializeTransaction({ ...transaction, gas: raiseGasLimit(transaction.gas) })),
        ),
      );
    },
    signTypedData: (typedData) => signAuthorization(wallet, purchase, typedData as TypedDataDefinition),
  });
}

function decodeTransfer({ chainId, verifyingContract }: TokenDomain, transaction: TransactionSerializable): Transfer {
  const { to, data } = transaction;
  if (getTransactionType(transaction) !== "eip1559") {
    throw new TypeError(`the transaction has type ${getTransactionType(transaction)}, expected eip1559`);
  }
  if (transaction.chainId !== chainId || to?.toLowerCase() !== verifyingContract.toLowerCase()) {
    throw new TypeError(
      `the transaction calls ${formatValue(to)} on chain ${formatValue(transaction.chainId)}, expected ${verifyingContract} on chain ${chainId}`,
    );
  }
  if (!data?.toLowerCase().startsWith(TRANSFER_SELECTOR)) {
    throw new TypeError(`the transaction's data ${formatValue(data)} must call transfer(address,uint256)`);
  }
  if (size(data) !== TRANSFER_DATA_SIZE) {
    throw new TypeError(
      `the transaction's data has ${size(data)} bytes, expected ${TRANSFER_DATA_SIZE}: remove any dataSuffix or builder code, and retry with the same ID`,
    );
  }
  const [payee, units] = decodeFunctionData({ abi: erc20Abi, data }).args as readonly [Hex, bigint];
  return { payee, amount: formatAmount(units) };
}

async function signAuthorization(wallet: Wallet, purchase: Purchase, typedData: TypedDataDefinition): Promise<Hex> {
  if (typedData.primaryType !== "TransferWithAuthorization") {
    throw new TypeError(`primaryType ${formatValue(typedData.primaryType)} must be "TransferWithAuthorization"`);
  }
  const authorization = typedData.message as unknown as Authorization;
  const transaction = encodeAuthorization(wallet.baseToken, authorization);
  const isRequested = (candidate: Uint8Array): boolean =>
    bytesToHex(hashBaseTransaction(candidate)) === hashTypedData(typedData);
  if (!isRequested(transaction)) {
    throw new TypeError(
      `the typed data, with domain ${formatValue(typedData.domain)}, must have EIP-3009's types and domain ${formatValue(wallet.baseToken)}`,
    );
  }
  const payment = await signPurchase(
    wallet,
    purchase,
    { payee: authorization.to, amount: formatAmount(BigInt(authorization.value)) },
    transaction,
  );
  if (!isRequested(base64.decode(payment.transaction))) {
    throw new AlreadySignedError(payment);
  }
  return getSignedAuthorization(payment).signature;
}
