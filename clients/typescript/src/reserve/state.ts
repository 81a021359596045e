// What an owner records of one reserve. It has the JSON of the file of client/reserve_file.go.
import { createReference } from "../payment.js";
import type { Reserve } from "../voucher.js";
import { ReserveError } from "./account.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT } from "./payments.js";

const FORMAT = "voltra/reserve-file/1";

export interface ReserveState {
  format: string;
  network_id: string;
  reserve: { owner: string; operator: string; voucher_key: string };
  /** balance and deadline are those of this checkpoint. */
  checkpoint: { number: number; cutoff: string };
  balance: string;
  deadline: number;
  endorsement?: string;
  /** No proof has shown yet that no other storage signs for the reserve. deadline stays 0 until then, so this one signs nothing. */
  unclaimed?: boolean;
  /** That of the next deposit, or of one that balance can lack. */
  deposit_reference: string;
  /** Those that can still lower balance. */
  vouchers: { number: number; amount: string; expires_at: number; reference: string }[];
  /** Each counts the numbers of one register that are signed with its latest expiry. */
  registers: { expires_at: number; used_count: number }[];
}

export function createState(networkId: string, { owner, operator, voucherKey }: Reserve): ReserveState {
  return {
    format: FORMAT, network_id: networkId, reserve: { owner, operator, voucher_key: voucherKey }, checkpoint: { number: 0, cutoff: new Date(0).toISOString() },
    balance: "0", deadline: 0, unclaimed: true, deposit_reference: createReference(), vouchers: [], registers: [],
  };
}

/** Throws a RangeError unless lines hold the state of that reserve. */
export function parseState(lines: string[], networkId: string, { owner, operator, voucherKey }: Reserve): ReserveState {
  const state: ReserveState = JSON.parse(lines[0]!);
  if (lines.length !== 1 || state?.format !== FORMAT) throw new RangeError(`the storage holds no reserve of the format ${FORMAT}`);
  const { reserve } = state;
  if (state.network_id !== networkId || reserve.owner !== owner || reserve.operator !== operator || reserve.voucher_key !== voucherKey) {
    throw new RangeError(`the storage belongs to another reserve: that of ${reserve.owner} for ${reserve.operator}, with the voucher key ${reserve.voucher_key}, on the network ${state.network_id}`);
  }
  return { ...state, vouchers: state.vouchers ?? [], registers: state.registers ?? [] };
}

export function computeAvailable({ balance, vouchers }: ReserveState): bigint {
  const available = vouchers.reduce((rest, { amount }) => rest - BigInt(amount), BigInt(balance));
  return available > 0n ? available : 0n;
}

/** Reports whether the checkpoint of state holds every capture of a voucher with that expiry. */
export function hasPassed({ checkpoint }: ReserveState, expiresAt: number): boolean {
  return Math.floor(Date.parse(checkpoint.cutoff) / 1000) - CHECKPOINT_TIME_MARGIN_SECONDS > expiresAt;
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
