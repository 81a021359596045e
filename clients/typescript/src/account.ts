// Account reads and their proofs. client/account.go does the same, and docs/formats/snapshot.md has the bytes.
import { decodeAddress } from "./address.js";
import { type Bytes, computeHash, decodeBase64, encodeHex, encodeText } from "./bytes.js";
import { type ChainPosition, type CheckpointReader, POLL_INTERVAL_MILLIS, isAfter, isRecent, rankHeader } from "./checkpoint.js";
import { type Checkpoint, type Header, decodeHeader } from "./header.js";
import { requireThat } from "./reader.js";
import { waitMillis } from "./http.js";
import { type NetworkCheck, type RankedValue, fetchBody } from "./query.js";
import { parseUint64 } from "./values.js";

export interface Account {
  balance: bigint;
  nextSequence: bigint;
  /** The values are proven to be those of checkpoint. Otherwise they are a gateway's claim, as the zeros of an address without an account always are. */
  isVerified: boolean;
  checkpoint?: Checkpoint;
  /** The gateway claims later payments, or the checkpoint is over 13 s away from the device's clock. */
  isOutdated: boolean;
  /** The checkpoint that will hold those later payments, or 0. It is the gateway's claim. */
  pendingCheckpoint: number;
  gateway: string;
  /** checkpoint is within 13 s of the device's clock. While the time floor lags, no further gateway has proven a later one. */
  hasCurrentCheckpoint?: boolean;
  /** The permanent index of a verified account. */
  index?: number;
}

const ACCOUNTS_DOMAIN = encodeText("voltra/accounts/1");
const PROOF_VERSION = 1;
const [PAGE_SIZE, HASH_SIZE, ACCOUNT_SIZE, LEVEL_COUNT] = [256, 32, 16, 11];
const OFFSETS = { index: 1, openingCount: 5, otherKeysRoot: 9, accountPath: 41, keyPath: 41 + LEVEL_COUNT * PAGE_SIZE, end: 41 + 2 * LEVEL_COUNT * PAGE_SIZE };
/** Bounds how far the open epoch is ahead of the newest certified checkpoint that a validator has stored. */
const MAX_PENDING_DISTANCE = 4;
const [MISSING_ACCOUNT_RANK, PENDING_ACCOUNT_RANK] = [-2, -1];

/** Returns the element with the given index and size in the first page of path, and the root of its tree. */
async function followPath(path: Bytes, index: number, size: number): Promise<{ element: Bytes; root: Bytes }> {
  let element: Bytes | undefined, root: Bytes | undefined;
  for (let level = 0; level < LEVEL_COUNT; level++) {
    const [page, offset] = [path.subarray(level * PAGE_SIZE, (level + 1) * PAGE_SIZE), (index * size) % PAGE_SIZE];
    const slot = page.slice(offset, offset + size);
    requireThat(!root || encodeHex(root) === encodeHex(slot), "the pages of the account proof do not link");
    [element, root, index, size] = [element ?? slot, await computeHash(page), Math.floor((index * size) / PAGE_SIZE), HASH_SIZE];
  }
  return { element: element!, root: root! };
}

export async function verifyAccountProof(header: Header, address: string, proof: Bytes): Promise<Pick<Account, "balance" | "nextSequence"> & { index: number }> {
  requireThat(proof.length === OFFSETS.end && proof[0] === PROOF_VERSION, "the account proof is malformed");
  const fields = new DataView(proof.buffer);
  const [index, openingCount] = [fields.getUint32(OFFSETS.index), fields.getUint32(OFFSETS.openingCount)];
  const account = await followPath(proof.subarray(OFFSETS.accountPath), index, ACCOUNT_SIZE);
  const key = await followPath(proof.subarray(OFFSETS.keyPath), index < openingCount ? index : index - openingCount, HASH_SIZE);
  requireThat(index < header.accountCount && encodeHex(key.element) === encodeHex(decodeAddress(address)), "the account proof is for another key");
  const otherKeysRoot = proof.subarray(OFFSETS.otherKeysRoot, OFFSETS.accountPath);
  const keyRoots = index < openingCount ? [key.root, otherKeysRoot] : [otherKeysRoot, key.root];
  const root = await computeHash(ACCOUNTS_DOMAIN, proof.subarray(OFFSETS.openingCount, OFFSETS.otherKeysRoot), account.root, ...keyRoots);
  requireThat(encodeHex(root) === header.accountsRoot, "the account proof does not match the accounts root");
  const values = new DataView(account.element.buffer);
  return { index, balance: values.getBigUint64(0, true), nextSequence: values.getBigUint64(8, true) };
}

/** Asks one gateway. It also waits for earlier.pendingCheckpoint, unless the gateway that has claimed it withdraws the claim, and for a checkpoint that does not precede newest. */
export async function queryAccountAt(reader: CheckpointReader, gateway: string, address: string, minCheckpoint: number, earlier: Account | undefined, signal: AbortSignal, newest?: ChainPosition): Promise<RankedValue<Account>> {
  const awaitedNumber = earlier?.pendingCheckpoint ?? 0;
  for (let minNumber = Math.max(minCheckpoint, gateway === earlier?.gateway ? 0 : awaitedNumber); ; await waitMillis(POLL_INTERVAL_MILLIS, signal)) {
    const body = await reader.awaitCertified(gateway, `/v1/accounts/${address}/proof?min_checkpoint=${minNumber}`, signal);
    const header = await decodeHeader(reader.roots.network, `${body.header}`);
    const { checkpoint } = header;
    requireThat(checkpoint.number >= minNumber, `header has the number ${checkpoint.number}, expected at least ${minNumber}`);
    if (newest && isAfter(newest, header)) {
      minNumber = newest.number;
      continue;
    }
    const claimedNumber = Number.isSafeInteger(body.pending_checkpoint) ? Math.max(body.pending_checkpoint as number, 0) : 0;
    if (claimedNumber > 0 && checkpoint.number < awaitedNumber) {
      minNumber = checkpoint.number + 1;
      continue;
    }
    const [pendingCheckpoint, rank] = [earlier ? 0 : Math.min(claimedNumber, checkpoint.number + MAX_PENDING_DISTANCE), rankHeader(header)];
    const claims = { isOutdated: pendingCheckpoint > 0 || !isRecent(header), pendingCheckpoint, gateway };
    if (!body.proof) return { value: { balance: 0n, nextSequence: 0n, isVerified: false, ...claims }, rank: pendingCheckpoint > 0 ? PENDING_ACCOUNT_RANK : MISSING_ACCOUNT_RANK };
    const values = await verifyAccountProof(header, address, decodeBase64(`${body.proof}`));
    await reader.certifyHeader(gateway, header, signal);
    return { value: { ...values, isVerified: true, checkpoint, hasCurrentCheckpoint: isRecent(header), ...claims }, rank, isRecent: !claims.isOutdated };
  }
}

export function queryCertifiedAccount(reader: CheckpointReader, address: string, minCheckpoint: number, earlier?: Account): Promise<Account> {
  const [lowestNumber, { newest }] = [Math.max(minCheckpoint, reader.roots.network.firstHeaderNumber), reader.roots];
  return reader.queryGateways((gateway, signal) => queryAccountAt(reader, gateway, address, lowestNumber, earlier, signal, newest));
}

export async function queryAccount(reader: CheckpointReader, address: string): Promise<Account> {
  const account = await queryCertifiedAccount(reader, address, 0);
  if (account.pendingCheckpoint === 0) return account;
  const later = await queryCertifiedAccount(reader, address, 0, account).catch(() => account);
  return later.isVerified || !account.isVerified ? later : account;
}

export function queryUnverifiedAccount(reader: CheckpointReader, networkCheck: NetworkCheck, address: string): Promise<Account> {
  return reader.queryGateways(async (gateway, signal) => {
    const request = fetchBody(`${gateway}/v1/accounts/${address}`, signal);
    const [body, mismatch] = await Promise.all([request, networkCheck.findMismatch(gateway, signal, request)]);
    if (mismatch) throw new Error(mismatch);
    const values = { balance: parseUint64(body.balance, "balance"), nextSequence: parseUint64(body.next_sequence, "next_sequence") };
    return { value: { ...values, isVerified: false, isOutdated: false, pendingCheckpoint: 0, gateway }, rank: Infinity };
  });
}
