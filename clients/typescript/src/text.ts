// Keys and values are bytes, which this package returns as strings. A byte that is not part of valid UTF-8 becomes the unpaired
// surrogate U+DC00 plus its value, so distinct bytes give distinct strings, and writing a string back stores the same bytes.

/** A key, value or prefix. */
export type Data = string | Uint8Array;

/** A JSON object of the API, in which each byte field has one of two names. */
export type ByteFields<Name extends string> = { [Field in Name | `${Name}_base64`]?: string };

const UTF8_SEQUENCE = "[\\xc2-\\xdf][\\x80-\\xbf]|(?:\\xe0[\\xa0-\\xbf]|[\\xe1-\\xec\\xee\\xef][\\x80-\\xbf]|\\xed[\\x80-\\x9f])[\\x80-\\xbf]|" +
  "(?:\\xf0[\\x90-\\xbf]|[\\xf1-\\xf3][\\x80-\\xbf]|\\xf4[\\x80-\\x8f])[\\x80-\\xbf]{2}";
const NON_ASCII_CHARACTER = new RegExp(`${UTF8_SEQUENCE}|[\\x80-\\xff]`, "g");
const ESCAPE_BASE = 0xdc00;
const MAX_ARGUMENT_COUNT = 8192;

/** Returns a string with one character per byte of data. */
function toBinaryString(data: Data): string {
  const bytes = typeof data === "string" ? toBytes(data) : data;
  let binary = "";
  for (let offset = 0; offset < bytes.length; offset += MAX_ARGUMENT_COUNT) {
    binary += Reflect.apply(String.fromCharCode, null, bytes.subarray(offset, offset + MAX_ARGUMENT_COUNT)) as string;
  }
  return binary;
}

const decodeBinaryString = (binary: string) =>
  binary.replace(NON_ASCII_CHARACTER, (sequence) =>
    sequence.length === 1 ? String.fromCharCode(ESCAPE_BASE + sequence.charCodeAt(0)) : decodeURIComponent(escapeBytes(sequence)));

const escapeBytes = (binary: string) => binary.replace(/[^\w./-]/g, (byte) => `%${byte.charCodeAt(0).toString(16).padStart(2, "0")}`);

/** Reports whether a key or value from this package is valid UTF-8. */
export const isText = (text: string): boolean => text.isWellFormed();

/** Returns the exact bytes of a key or value. */
export function toBytes(text: string): Uint8Array {
  const encoder = new TextEncoder();
  if (isText(text)) return encoder.encode(text);
  const bytes = new Uint8Array(3 * text.length);
  let length = 0;
  for (const character of text) {
    const code = character.codePointAt(0)!;
    if (code < 0x80 || (code >= ESCAPE_BASE + 0x80 && code <= ESCAPE_BASE + 0xff)) bytes[length++] = code & 0xff;
    else if (isText(character)) length += encoder.encodeInto(character, bytes.subarray(length)).written;
    else throw new TypeError(`the string has the unpaired surrogate U+${code.toString(16).toUpperCase()}, expected valid Unicode`);
  }
  return bytes.slice(0, length);
}

/** Returns the string that this package has for bytes. */
export function fromBytes(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    return decodeBinaryString(toBinaryString(bytes));
  }
}

function checkData(name: string, data: unknown): asserts data is Data {
  if (typeof data !== "string" && !(data instanceof Uint8Array)) {
    throw new TypeError(`${name} has type ${data === null ? "null" : typeof data}, expected a string or Uint8Array`);
  }
}

/** Returns data as a field of a JSON object. */
export function encodeField(name: string, data: Data): string {
  if (typeof data === "string" && isText(data)) return `"${name}":${JSON.stringify(data)}`;
  checkData(name, data);
  return `"${name}_base64":"${btoa(toBinaryString(data))}"`;
}

/** Takes both forms of a field, and returns "" if it is absent. */
export const decodeField = (text: string | undefined, base64: string | undefined): string =>
  text ?? (base64 === undefined ? "" : decodeBinaryString(atob(base64)));

type Parameter = Data | number | boolean | undefined;

/** Repeats a parameter that is an array, and omits one that is undefined or false. */
export function encodeForm(parameters: Record<string, Parameter | readonly (Data | number)[]>): string {
  return Object.entries(parameters)
    .flatMap(([name, values]) =>
      (Array.isArray(values) ? (values as Parameter[]) : values === undefined || values === false ? [] : [values as Parameter]).map((value) => {
        const data = typeof value === "number" || value === true ? String(value) : value;
        checkData(name, data);
        return `${name}=${typeof data === "string" && isText(data) ? encodeURIComponent(data) : escapeBytes(toBinaryString(data))}`;
      }))
    .join("&");
}

/** Refuses a misspelled option, which JavaScript would ignore. */
export function checkOptionNames(options: object, knownNames: readonly string[]): void {
  const unknownName = Object.keys(options).find((name) => !knownNames.includes(name));
  if (unknownName !== undefined) throw new TypeError(`option ${unknownName} is unknown, expected one of ${knownNames.join(", ")}`);
}
