import { decodeAddress, encodeAddress } from "../address.js";
import { computeHash, encodeHex, encodeText, encodeUint64 } from "../bytes.js";
import { ZERO_REFERENCE } from "../payment.js";
import { computeReserveAddress } from "../voucher.js";
export const VOUCHERS_PER_REGISTER = 32;
export const VOUCHER_REGISTER_COUNT = 2048;
export const DEADLINE_REGISTER = 0xffff;
export const CHECKPOINT_TIME_MARGIN_SECONDS = 60;
export const getRegisterIndex = (number) => Math.floor(number / VOUCHERS_PER_REGISTER);
export const getRegisterExpiry = (value) => Number(value >> BigInt(VOUCHERS_PER_REGISTER));
export const getCaptureTime = (grace, seconds) => (grace && seconds < grace.endsAt ? Math.min(seconds, grace.startsAt) : seconds);
export async function computeRegisterAddress(reserveAddress, index) {
    return encodeAddress((await computeHash(encodeText("voltra/register/1"), decodeAddress(reserveAddress), [index >> 8, index & 255])).fill(0, 0, 1));
}
export function isCapturable({ number, expiresAt }, value) {
    const expiry = getRegisterExpiry(value);
    return expiry < expiresAt || (expiry === expiresAt && ((value >> BigInt(number % VOUCHERS_PER_REGISTER)) & 1n) === 0n);
}
async function signForReserve(networkId, key, reserve, { kind, lastEpoch, nonce, ...fields }, ofVoucher) {
    const { owner, operator, voucherKey } = reserve;
    const credentials = { ...(kind !== "release" && { owner }), ...(kind !== "capture" && { operator }), ...(voucherKey !== owner && { voucherKey }), ...ofVoucher };
    const payment = { ...fields, payer: await computeReserveAddress(reserve), sequence: 0n, ranged: { kind, lastEpoch, nonce, replaces: "" } };
    return { ...(await key.signForPayer(networkId, payment)), credentials };
}
export async function signLock(networkId, ownerKey, reserve, amount, deadline, lastEpoch, reference = ZERO_REFERENCE) {
    return signForReserve(networkId, ownerKey, reserve, { kind: "lock", payee: await computeReserveAddress(reserve), amount, expiresAt: deadline, reference, lastEpoch, nonce: 0 });
}
export function signRelease(networkId, ownerKey, reserve, amount, deadline, expiresAt, lastEpoch) {
    const reference = encodeHex(encodeUint64(BigInt(deadline))).padEnd(ZERO_REFERENCE.length, "0");
    return signForReserve(networkId, ownerKey, reserve, { kind: "release", payee: reserve.owner, amount, expiresAt, reference, lastEpoch, nonce: 0 });
}
export function signCapture(networkId, operatorKey, voucher, amount, lastEpoch) {
    const { operator, expiresAt, reference, number } = voucher;
    return signForReserve(networkId, operatorKey, voucher, { kind: "capture", payee: operator, amount, expiresAt, reference, lastEpoch, nonce: number }, { voucherAmount: voucher.amount, voucherSignature: voucher.signature });
}
export function getVoucher({ credentials, ranged, payee, expiresAt, reference }) {
    const { owner, voucherKey = owner, voucherAmount, voucherSignature } = credentials ?? {};
    if (ranged?.kind !== "capture" || !owner || !voucherKey || !voucherAmount || !voucherSignature)
        throw new RangeError("the payment is no capture with its voucher");
    return { owner, operator: payee, voucherKey, number: ranged.nonce, amount: voucherAmount, expiresAt, reference, signature: voucherSignature };
}
