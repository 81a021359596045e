/** Reads the output of `voltra devnet --json`. */
export async function readManifest(stream) {
  let output = "";
  for await (const chunk of stream.iterator({ destroyOnReturn: false })) if ((output += chunk).endsWith("\n}\n")) return JSON.parse(output);
  throw new Error(`voltra devnet ended with the output ${output}`);
}
