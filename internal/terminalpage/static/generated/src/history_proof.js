import { verifyAccountProof } from "./account.js";
import { decodeBase64 } from "./bytes.js";
import { decodeHeader } from "./header.js";
import { computeSpendId } from "./payment.js";
import { parseSequenceFields } from "./ranged.js";
import { requireThat } from "./reader.js";
import { checkPath } from "./receipt.js";
import { parseUint64 } from "./values.js";
const MAX_PAYMENT_COUNT = 2 ** 20;
export async function verifyCertifiedHeader(network, { header: text, certificate }, number) {
    const header = await decodeHeader(network, text);
    requireThat(header.checkpoint.number === number, `header has the number ${header.checkpoint.number}, expected ${number}`);
    await network.chain.verifyHeader(header, decodeBase64(certificate));
    return header;
}
async function verifyBalances(network, address, [openingNumber, closingNumber], openingProof, closingProof) {
    const [openingHeader, closingHeader] = [await verifyCertifiedHeader(network, openingProof, openingNumber), await verifyCertifiedHeader(network, closingProof, closingNumber)];
    network.recordHeader(closingHeader);
    const { index, ...closing } = await verifyAccountProof(closingHeader, address, decodeBase64(closingProof.proof ?? ""));
    const { balance, nextSequence } = index < openingHeader.accountCount ? await verifyAccountProof(openingHeader, address, decodeBase64(openingProof.proof ?? "")) : { balance: 0n, nextSequence: 0n };
    return {
        opening: { balance, nextSequence, checkpoint: openingNumber, timeMillis: openingHeader.timeMillis, snapshotRoot: openingHeader.checkpoint.snapshotRoot },
        closing: { ...closing, checkpoint: closingNumber, timeMillis: closingHeader.timeMillis, snapshotRoot: closingHeader.checkpoint.snapshotRoot },
    };
}
async function verifyEntry(network, row, header) {
    const payment = {
        ...parseSequenceFields(row), payer: `${row.payer}`.toLowerCase(), payee: `${row.payee}`.toLowerCase(), amount: parseUint64(row.amount, "amount"),
        expiresAt: Number(parseUint64(row.expires_at_seconds, "expires_at_seconds")), reference: `${row.reference}`.toLowerCase(),
    };
    const [paymentId, coin] = [await computeSpendId(network.id, payment), parseUint64(row.sequence, "sequence")];
    await checkPath(header, paymentId, payment.ranged ? coin : undefined, row.proof);
    return { paymentId, payment, coin, checkpoint: header.checkpoint.number, timeMillis: header.timeMillis };
}
export async function verifyHistory(network, address, numbers, openingProof, closingProof, readPage) {
    const history = { ...(await verifyBalances(network, address, numbers, openingProof, closingProof)), payments: [] };
    let { balance, nextSequence } = history.opening;
    let [lastNumber, lastLeafIndex] = [numbers[0], Infinity];
    for (let cursor = ""; cursor !== undefined;) {
        const page = await readPage(cursor);
        cursor = page.next_cursor || undefined;
        requireThat(page.payments.length > 0 || cursor === undefined, "a page without payments has a next cursor");
        const [headers, certified] = [new Map(), [...(page.checkpoints ?? [])]];
        for (const { checkpoint, proof } of page.payments) {
            requireThat(checkpoint <= numbers[1] && (checkpoint > lastNumber || (checkpoint === lastNumber && proof.leaf_index > lastLeafIndex)), `a payment of checkpoint ${checkpoint} is repeated, out of order or outside the period`);
            [lastNumber, lastLeafIndex] = [checkpoint, proof.leaf_index];
            requireThat(headers.has(checkpoint) || certified.length > 0, `a page lacks the header of checkpoint ${checkpoint}`);
            if (!headers.has(checkpoint))
                headers.set(checkpoint, await verifyCertifiedHeader(network, certified.shift(), checkpoint));
        }
        for (const { coin, ...entry } of await Promise.all(page.payments.map((row) => verifyEntry(network, row, headers.get(row.checkpoint))))) {
            const { payer, payee, amount } = entry.payment;
            requireThat(payer === address ? coin === nextSequence++ : payee === address, `payment ${entry.paymentId} is of another account, or an earlier debit is missing`);
            balance += (payee === address ? amount : 0n) - (payer === address ? amount : 0n);
            if (amount > 0n)
                requireThat(history.payments.push(entry) <= MAX_PAYMENT_COUNT, `the archive sends over ${MAX_PAYMENT_COUNT} payments at once`);
        }
    }
    requireThat(balance === history.closing.balance && nextSequence === history.closing.nextSequence, "the payments do not lead to the closing balance and sequence number");
    return history;
}
