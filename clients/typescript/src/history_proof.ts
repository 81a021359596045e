// Verifies that an archive has sent every payment of an account between two snapshots. internal/statement/export.go does the same.
import { verifyAccountProof } from "./account.js";
import { decodeBase64 } from "./bytes.js";
import { type Header, decodeHeader } from "./header.js";
import type { Network } from "./network.js";
import { type Payment, computeSpendId } from "./payment.js";
import { parseSequenceFields } from "./ranged.js";
import { requireThat } from "./reader.js";
import { checkPath } from "./receipt.js";
import { parseUint64 } from "./values.js";

/** An account in a certified snapshot. */
export interface HistoryBalance {
  checkpoint: number;
  timeMillis: number;
  snapshotRoot: string;
  balance: bigint;
  nextSequence: bigint;
}

export interface HistoryEntry {
  paymentId: string;
  payment: Payment;
  checkpoint: number;
  timeMillis: number;
}

/** Every payment from and to an account after opening.checkpoint, up to closing.checkpoint. closing.timeMillis shows how recent it is, which the archive chooses. */
export interface History {
  opening: HistoryBalance;
  closing: HistoryBalance;
  payments: HistoryEntry[];
}

interface CertifiedHeader {
  header: string;
  certificate: string;
}

export interface BalanceProof extends CertifiedHeader {
  proof?: string;
}

export interface Page {
  last_checkpoint: number;
  payments: (Record<string, unknown> & { checkpoint: number; proof: { leaf_index: number; path?: string[] } })[];
  checkpoints?: CertifiedHeader[];
  next_cursor?: string;
  closing?: BalanceProof;
}

const MAX_PAYMENT_COUNT = 2 ** 20;

export async function verifyCertifiedHeader(network: Network, { header: text, certificate }: CertifiedHeader, number: number): Promise<Header> {
  const header = await decodeHeader(network, text);
  requireThat(header.checkpoint.number === number, `header has the number ${header.checkpoint.number}, expected ${number}`);
  await network.chain.verifyHeader(header, decodeBase64(certificate));
  return header;
}

async function verifyBalances(network: Network, address: string, [openingNumber, closingNumber]: [number, number], openingProof: BalanceProof, closingProof: BalanceProof) {
  const [openingHeader, closingHeader] = [await verifyCertifiedHeader(network, openingProof, openingNumber), await verifyCertifiedHeader(network, closingProof, closingNumber)];
  network.recordHeader(closingHeader);
  const { index, ...closing } = await verifyAccountProof(closingHeader, address, decodeBase64(closingProof.proof ?? ""));
  // Indexes are permanent, so an index beyond the opening snapshot proves that the account did not exist in it.
  const { balance, nextSequence } = index < openingHeader.accountCount ? await verifyAccountProof(openingHeader, address, decodeBase64(openingProof.proof ?? "")) : { balance: 0n, nextSequence: 0n };
  return {
    opening: { balance, nextSequence, checkpoint: openingNumber, timeMillis: openingHeader.timeMillis, snapshotRoot: openingHeader.checkpoint.snapshotRoot },
    closing: { ...closing, checkpoint: closingNumber, timeMillis: closingHeader.timeMillis, snapshotRoot: closingHeader.checkpoint.snapshotRoot },
  };
}

async function verifyEntry(network: Network, row: Page["payments"][number], header: Header): Promise<HistoryEntry & { coin: bigint }> {
  const payment: Payment = {
    ...parseSequenceFields(row), payer: `${row.payer}`.toLowerCase(), payee: `${row.payee}`.toLowerCase(), amount: parseUint64(row.amount, "amount"),
    expiresAt: Number(parseUint64(row.expires_at_seconds, "expires_at_seconds")), reference: `${row.reference}`.toLowerCase(),
  };
  const [paymentId, coin] = [await computeSpendId(network.id, payment), parseUint64(row.sequence, "sequence")];
  await checkPath(header, paymentId, payment.ranged ? coin : undefined, row.proof);
  return { paymentId, payment, coin, checkpoint: header.checkpoint.number, timeMillis: header.timeMillis };
}

/** Every entry is proven and distinct. So the sequence numbers prove that no debit is missing, and then the balances prove that no credit is. It throws a RangeError. */
export async function verifyHistory(
  network: Network, address: string, numbers: [number, number], openingProof: BalanceProof, closingProof: BalanceProof, readPage: (cursor: string) => Promise<Page>,
): Promise<History> {
  const history: History = { ...(await verifyBalances(network, address, numbers, openingProof, closingProof)), payments: [] };
  let { balance, nextSequence } = history.opening;
  let [lastNumber, lastLeafIndex] = [numbers[0], Infinity];
  for (let cursor: string | undefined = ""; cursor !== undefined; ) {
    const page: Page = await readPage(cursor);
    cursor = page.next_cursor || undefined;
    requireThat(page.payments.length > 0 || cursor === undefined, "a page without payments has a next cursor");
    const [headers, certified] = [new Map<number, Header>(), [...(page.checkpoints ?? [])]];
    for (const { checkpoint, proof } of page.payments) {
      requireThat(checkpoint <= numbers[1] && (checkpoint > lastNumber || (checkpoint === lastNumber && proof.leaf_index > lastLeafIndex)), `a payment of checkpoint ${checkpoint} is repeated, out of order or outside the period`);
      [lastNumber, lastLeafIndex] = [checkpoint, proof.leaf_index];
      requireThat(headers.has(checkpoint) || certified.length > 0, `a page lacks the header of checkpoint ${checkpoint}`);
      if (!headers.has(checkpoint)) headers.set(checkpoint, await verifyCertifiedHeader(network, certified.shift()!, checkpoint));
    }
    for (const { coin, ...entry } of await Promise.all(page.payments.map((row) => verifyEntry(network, row, headers.get(row.checkpoint)!)))) {
      const { payer, payee, amount } = entry.payment;
      requireThat(payer === address ? coin === nextSequence++ : payee === address, `payment ${entry.paymentId} is of another account, or an earlier debit is missing`);
      balance += (payee === address ? amount : 0n) - (payer === address ? amount : 0n);
      if (amount > 0n) requireThat(history.payments.push(entry) <= MAX_PAYMENT_COUNT, `the archive sends over ${MAX_PAYMENT_COUNT} payments at once`);
    }
  }
  requireThat(balance === history.closing.balance && nextSequence === history.closing.nextSequence, "the payments do not lead to the closing balance and sequence number");
  return history;
}
