// What an owner records of one reserve. It has the JSON of client/reserve_state.go.
import { type Reserve, parseEndorsement } from "../voucher.js";
import { ReserveError } from "./account.js";
import { parseObject } from "./checksum.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT } from "./payments.js";

const FORMAT = "voltra/reserve-file/2";
/** It has no checksum, and records no lock before its outcome. */
const FIRST_FORMAT = "voltra/reserve-file/1";

export interface ReserveState {
  format: string;
  network_id: string;
  reserve: { owner: string; operator: string; voucher_key: string };
  /** balance is that of this checkpoint. */
  checkpoint: { number: number; cutoff: string };
  balance: string;
  /** The end of a CaptureGrace that checkpoint or a later one has. */
  grace_ends_at?: number | undefined;
  /** That of the latest lock of this storage, which signs only vouchers that expire by then. It is 0 while another one can sign. */
  deadline: number;
  endorsement?: string;
  /** Those of the previous locks of this storage, to one of which a restore of the network can return. */
  earlier_deadlines?: number[];
  /** Those of vouchers with other expiries. */
  earlier_endorsements?: string[];
  /** deposit and lock are recorded before they are sent, and until checkpoint reflects their outcomes. deposit is a whole request, so the ledger settles it once, and a proof of its target_balance replaces its outcome. */
  deposit?: { amount: string; reference: string; expires_at: number; last_epoch: number; target_balance: string };
  lock?: PendingLock;
  /** All that have not expired by checkpoint. A captured one cannot lower balance any more. */
  vouchers: { number: number; amount: string; expires_at: number; reference: string; captured?: boolean }[];
  /** Each counts the numbers of one register that are signed with its latest expiry. */
  registers: { expires_at: number; used_count: number }[];
}

export interface PendingLock {
  deadline: number;
  reference: string;
  last_epoch: number;
  /** No earlier lock of this storage excludes others until this one applies. */
  claim?: boolean;
  /** The highest next sequence of the reserve that this lock and the proven captures of this storage's vouchers explain. */
  max_sequence: string;
  /** It precedes the lock, less those captures. */
  balance: string;
  /** The next sequence before the lock had no capture that the storage did not know. */
  counts_captures?: boolean | undefined;
}

export function createState(networkId: string, { owner, operator, voucherKey }: Reserve): ReserveState {
  return {
    format: FORMAT, network_id: networkId, reserve: { owner, operator, voucher_key: voucherKey }, checkpoint: { number: 0, cutoff: new Date(0).toISOString() },
    balance: "0", deadline: 0, vouchers: [], registers: [],
  };
}

/** Throws a RangeError unless lines hold the state of that reserve. It migrates the first format. */
export function parseState(lines: string[], networkId: string, { owner, operator, voucherKey }: Reserve): ReserveState {
  const { value: { unclaimed: _unclaimed, deposit_reference: _reference, ...state }, hasChecksum } = parseObject<ReserveState & { unclaimed?: boolean; deposit_reference?: string }>(lines[0]!);
  if (lines.length !== 1 || state.format !== (hasChecksum ? FORMAT : FIRST_FORMAT)) throw new RangeError(`the storage is damaged, or holds no reserve of the format ${FORMAT}`);
  const { reserve } = state;
  if (state.network_id !== networkId || reserve.owner !== owner || reserve.operator !== operator || reserve.voucher_key !== voucherKey) {
    throw new RangeError(`the storage belongs to another reserve: that of ${reserve.owner} for ${reserve.operator}, with the voucher key ${reserve.voucher_key}, on the network ${state.network_id}`);
  }
  return { ...state, format: FORMAT, vouchers: state.vouchers ?? [], registers: state.registers ?? [] };
}

export const listUncaptured = ({ vouchers }: ReserveState): ReserveState["vouchers"] => vouchers.filter(({ captured }) => !captured);

/** It is negative if the uncaptured vouchers exceed the balance, as after a release. */
const computeSurplus = (state: ReserveState): bigint => listUncaptured(state).reduce((rest, { amount }) => rest - BigInt(amount), BigInt(state.balance));
const clampAtZero = (value: bigint): bigint => (value > 0n ? value : 0n);

export const computeAvailable = (state: ReserveState): bigint => clampAtZero(computeSurplus(state));
/** Returns what makes amount available. */
export const computeDeposit = (state: ReserveState, amount: bigint): bigint => clampAtZero(amount - computeSurplus(state));

export function findEndorsement({ endorsement, earlier_endorsements = [] }: ReserveState, deadline: number): string | undefined {
  return [endorsement, ...earlier_endorsements].find((text) => text && parseEndorsement(text).deadline === deadline);
}

/** Keeps the earlier ones that a repeated request needs. */
export function replaceEndorsement(state: ReserveState, next: string | undefined): void {
  const expiries = new Set(state.vouchers.map(({ expires_at }) => expires_at));
  if (next) expiries.delete(parseEndorsement(next).deadline);
  state.earlier_endorsements = [...expiries].flatMap((deadline) => findEndorsement(state, deadline) ?? []);
  state.endorsement = next;
}

/** Reports whether the checkpoint of state holds every capture of a voucher with that expiry. */
export function hasPassed({ checkpoint, grace_ends_at = 0 }: ReserveState, expiresAt: number): boolean {
  return Math.floor(Date.parse(checkpoint.cutoff) / 1000) - CHECKPOINT_TIME_MARGIN_SECONDS > Math.max(expiresAt, grace_ends_at);
}

/** Returns an unused voucher number. It reuses a register only after its vouchers have expired (R25). */
export function takeNumber(state: ReserveState, expiresAt: number): number {
  const { registers } = state;
  let index = registers.findIndex(({ expires_at, used_count }) => (expires_at === expiresAt ? used_count < VOUCHERS_PER_REGISTER : expires_at < expiresAt && hasPassed(state, expires_at)));
  if (index < 0 && registers.length === VOUCHER_REGISTER_COUNT) throw new ReserveError("exhausted", `all ${VOUCHER_REGISTER_COUNT * VOUCHERS_PER_REGISTER} voucher numbers are in use until their deadlines`);
  if (index < 0) index = registers.length;
  if (registers[index]?.expires_at !== expiresAt) registers[index] = { expires_at: expiresAt, used_count: 0 };
  return index * VOUCHERS_PER_REGISTER + registers[index]!.used_count++;
}
