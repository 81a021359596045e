import { createReference } from "../payment.js";
import { ReserveError } from "./account.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT } from "./payments.js";
const FORMAT = "voltra/reserve-file/1";
export function createState(networkId, { owner, operator, voucherKey }) {
    return {
        format: FORMAT, network_id: networkId, reserve: { owner, operator, voucher_key: voucherKey }, checkpoint: { number: 0, cutoff: new Date(0).toISOString() },
        balance: "0", deadline: 0, unclaimed: true, deposit_reference: createReference(), vouchers: [], registers: [],
    };
}
export function parseState(lines, networkId, { owner, operator, voucherKey }) {
    const state = JSON.parse(lines[0]);
    if (lines.length !== 1 || state?.format !== FORMAT)
        throw new RangeError(`the storage holds no reserve of the format ${FORMAT}`);
    const { reserve } = state;
    if (state.network_id !== networkId || reserve.owner !== owner || reserve.operator !== operator || reserve.voucher_key !== voucherKey) {
        throw new RangeError(`the storage belongs to another reserve: that of ${reserve.owner} for ${reserve.operator}, with the voucher key ${reserve.voucher_key}, on the network ${state.network_id}`);
    }
    return { ...state, vouchers: state.vouchers ?? [], registers: state.registers ?? [] };
}
export function computeAvailable({ balance, vouchers }) {
    const available = vouchers.reduce((rest, { amount }) => rest - BigInt(amount), BigInt(balance));
    return available > 0n ? available : 0n;
}
export function hasPassed({ checkpoint }, expiresAt) {
    return Math.floor(Date.parse(checkpoint.cutoff) / 1000) - CHECKPOINT_TIME_MARGIN_SECONDS > expiresAt;
}
export function takeNumber(state, expiresAt) {
    const { registers } = state;
    let index = registers.findIndex(({ expires_at, used_count }) => (expires_at === expiresAt ? used_count < VOUCHERS_PER_REGISTER : expires_at < expiresAt && hasPassed(state, expires_at)));
    if (index < 0 && registers.length === VOUCHER_REGISTER_COUNT)
        throw new ReserveError("exhausted", `all ${VOUCHER_REGISTER_COUNT * VOUCHERS_PER_REGISTER} voucher numbers are in use until their deadlines`);
    if (index < 0)
        index = registers.length;
    if (registers[index]?.expires_at !== expiresAt)
        registers[index] = { expires_at: expiresAt, used_count: 0 };
    return index * VOUCHERS_PER_REGISTER + registers[index].used_count++;
}
