// The registers of a reserve, and its locks, captures and releases. payment/reserve.go does the same.
import { decodeAddress, encodeAddress } from "../address.js";
import { computeHash, encodeHex, encodeText, encodeUint64 } from "../bytes.js";
import { type Key, type Payment, type ReserveCredentials, type SignedPayment, ZERO_REFERENCE } from "../payment.js";
import type { RangedFields } from "../ranged.js";
import { type Reserve, type Voucher, computeReserveAddress } from "../voucher.js";

export const VOUCHERS_PER_REGISTER = 32;
export const VOUCHER_REGISTER_COUNT = 2048;
export const DEADLINE_REGISTER = 0xffff;
/** Separates the time of a checkpoint from an expiry that it certainly precedes or follows. */
export const CHECKPOINT_TIME_MARGIN_SECONDS = 60;

export const getRegisterIndex = (number: number): number => Math.floor(number / VOUCHERS_PER_REGISTER);
export const getRegisterExpiry = (value: bigint): number => Number(value >> BigInt(VOUCHERS_PER_REGISTER));

/** Postpones the deadlines after an outage: until endsAt, captures and releases treat the time as startsAt. Both are Unix seconds. */
export interface CaptureGrace {
  startsAt: number;
  endsAt: number;
}

/** Returns the time by which vouchers have expired at a checkpoint time. */
export const getCaptureTime = (grace: CaptureGrace | undefined, seconds: number): number => (grace && seconds < grace.endsAt ? Math.min(seconds, grace.startsAt) : seconds);

/** Returns the account whose nextSequence is the value of a register. */
export async function computeRegisterAddress(reserveAddress: string, index: number): Promise<string> {
  return encodeAddress((await computeHash(encodeText("voltra/register/1"), decodeAddress(reserveAddress), [index >> 8, index & 255])).fill(0, 0, 1));
}

/** Reports whether the value of a voucher's register allows its capture. */
export function isCapturable({ number, expiresAt }: Pick<Voucher, "number" | "expiresAt">, value: bigint): boolean {
  const expiry = getRegisterExpiry(value);
  return expiry < expiresAt || (expiry === expiresAt && ((value >> BigInt(number % VOUCHERS_PER_REGISTER)) & 1n) === 0n);
}

type ReserveFields = Omit<Payment, "payer" | "sequence" | "ranged"> & Omit<RangedFields, "replaces">;

/** The credentials omit the party that is the payee, and a voucher key that is the owner. */
async function signForReserve(networkId: string, key: Key, reserve: Reserve, { kind, lastEpoch, nonce, ...fields }: ReserveFields, ofVoucher?: ReserveCredentials): Promise<SignedPayment> {
  const { owner, operator, voucherKey } = reserve;
  const credentials = { ...(kind !== "release" && { owner }), ...(kind !== "capture" && { operator }), ...(voucherKey !== owner && { voucherKey }), ...ofVoucher };
  const payment = { ...fields, payer: await computeReserveAddress(reserve), sequence: 0n, ranged: { kind, lastEpoch, nonce, replaces: "" } };
  return { ...(await key.signForPayer(networkId, payment)), credentials };
}

/** Returns a payment that keeps the owner from releasing reserve before deadline. It becomes final only if the reserve holds amount. */
export async function signLock(networkId: string, ownerKey: Key, reserve: Reserve, amount: bigint, deadline: number, lastEpoch: number, reference = ZERO_REFERENCE): Promise<SignedPayment> {
  return signForReserve(networkId, ownerKey, reserve, { kind: "lock", payee: await computeReserveAddress(reserve), amount, expiresAt: deadline, reference, lastEpoch, nonce: 0 });
}

/** Returns a payment of amount to the owner. It becomes final only if the time floor has reached deadline, and no lock has a later one. */
export function signRelease(networkId: string, ownerKey: Key, reserve: Reserve, amount: bigint, deadline: number, expiresAt: number, lastEpoch: number): Promise<SignedPayment> {
  const reference = encodeHex(encodeUint64(BigInt(deadline))).padEnd(ZERO_REFERENCE.length, "0");
  return signForReserve(networkId, ownerKey, reserve, { kind: "release", payee: reserve.owner, amount, expiresAt, reference, lastEpoch, nonce: 0 });
}

export function signCapture(networkId: string, operatorKey: Key, voucher: Voucher, amount: bigint, lastEpoch: number): Promise<SignedPayment> {
  const { operator, expiresAt, reference, number } = voucher;
  return signForReserve(networkId, operatorKey, voucher, { kind: "capture", payee: operator, amount, expiresAt, reference, lastEpoch, nonce: number }, { voucherAmount: voucher.amount, voucherSignature: voucher.signature });
}

/** Returns the voucher of a capture. */
export function getVoucher({ credentials, ranged, payee, expiresAt, reference }: SignedPayment): Voucher {
  const { owner, voucherKey = owner, voucherAmount, voucherSignature } = credentials ?? {};
  if (ranged?.kind !== "capture" || !owner || !voucherKey || !voucherAmount || !voucherSignature) throw new RangeError("the payment is no capture with its voucher");
  return { owner, operator: payee, voucherKey, number: ranged.nonce, amount: voucherAmount, expiresAt, reference, signature: voucherSignature };
}
