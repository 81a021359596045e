import { parseEndorsement } from "../voucher.js";
import { ReserveError } from "./account.js";
import { parseObject } from "./checksum.js";
import { CHECKPOINT_TIME_MARGIN_SECONDS, VOUCHERS_PER_REGISTER, VOUCHER_REGISTER_COUNT } from "./payments.js";
const FORMAT = "voltra/reserve-file/2";
const FIRST_FORMAT = "voltra/reserve-file/1";
export function createState(networkId, { owner, operator, voucherKey }) {
    return {
        format: FORMAT, network_id: networkId, reserve: { owner, operator, voucher_key: voucherKey }, checkpoint: { number: 0, cutoff: new Date(0).toISOString() },
        balance: "0", deadline: 0, vouchers: [], registers: [],
    };
}
export function parseState(lines, networkId, { owner, operator, voucherKey }) {
    const { value: { unclaimed: _unclaimed, deposit_reference: _reference, ...state }, hasChecksum } = parseObject(lines[0]);
    if (lines.length !== 1 || state.format !== (hasChecksum ? FORMAT : FIRST_FORMAT))
        throw new RangeError(`the storage is damaged, or holds no reserve of the format ${FORMAT}`);
    const { reserve } = state;
    if (state.network_id !== networkId || reserve.owner !== owner || reserve.operator !== operator || reserve.voucher_key !== voucherKey) {
        throw new RangeError(`the storage belongs to another reserve: that of ${reserve.owner} for ${reserve.operator}, with the voucher key ${reserve.voucher_key}, on the network ${state.network_id}`);
    }
    return { ...state, format: FORMAT, vouchers: state.vouchers ?? [], registers: state.registers ?? [] };
}
export const listUncaptured = ({ vouchers }) => vouchers.filter(({ captured }) => !captured);
const computeSurplus = (state) => listUncaptured(state).reduce((rest, { amount }) => rest - BigInt(amount), BigInt(state.balance));
const clampAtZero = (value) => (value > 0n ? value : 0n);
export const computeAvailable = (state) => clampAtZero(computeSurplus(state));
export const computeDeposit = (state, amount) => clampAtZero(amount - computeSurplus(state));
export function findEndorsement({ endorsement, earlier_endorsements = [] }, deadline) {
    return [endorsement, ...earlier_endorsements].find((text) => text && parseEndorsement(text).deadline === deadline);
}
export function replaceEndorsement(state, next) {
    const expiries = new Set(state.vouchers.map(({ expires_at }) => expires_at));
    if (next)
        expiries.delete(parseEndorsement(next).deadline);
    state.earlier_endorsements = [...expiries].flatMap((deadline) => findEndorsement(state, deadline) ?? []);
    state.endorsement = next;
}
export function hasPassed({ checkpoint, grace_ends_at = 0 }, expiresAt) {
    return Math.floor(Date.parse(checkpoint.cutoff) / 1000) - CHECKPOINT_TIME_MARGIN_SECONDS > Math.max(expiresAt, grace_ends_at);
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
