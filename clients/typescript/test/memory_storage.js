/** Returns a WalletStorage that keeps its lines in the given array. */
export function createStorage(lines = []) {
  return { lines, readLines: async () => lines, appendLines: async (added) => void lines.push(...added), replaceLines: async (kept) => void lines.splice(0, Infinity, ...kept), close() {} };
}
