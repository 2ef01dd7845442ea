// The kinds of write, and their JSON form.
import { encodeField, type Data } from "./text.js";

/** At most one may be set. */
export type Condition = { ifAbsent?: boolean; ifPresent?: boolean; ifValueHash?: string };
export type BatchOptions = { idempotencyKey?: string; depth?: number };
export type WriteOptions = Condition & BatchOptions;

/** A check tests a condition of a batch, and changes nothing. */
export type Operation = ({ kind: "put"; key: Data; value: Data } | { kind: "delete" | "check"; key: Data }) & Condition;

/** One operation, or an atomic batch of them on one shard. */
export type Write = (Operation | { operations: readonly Operation[] }) & BatchOptions;

/** An acknowledged write. changed is false if it left every key as it was. */
export type WriteResult = { shard: number; epoch: number; generation: number; changed: boolean };

/** Returns the fields of write's JSON object. It passes an undefined condition on as null, which the node refuses. */
export function encodeWrite(write: Write): string {
  let fields = "";
  for (const name in write) {
    const value = (write as Record<string, unknown>)[name];
    const field = encodeWriteField(name, value);
    if (field) fields = fields ? `${fields},${field}` : field;
  }
  if (!fields) throw new TypeError("the write has no fields, expected kind and key, or operations");
  return fields;
}

const encodeValue = (value: unknown) => JSON.stringify(value) ?? "null";

function encodeWriteField(name: string, value: unknown): string {
  switch (name) {
    case "kind":
      return value === "put" ? '"kind":"put"' : `"kind":${encodeValue(value)}`;
    case "key":
    case "value":
      return encodeField(name, value as Data);
    case "operations":
      return `"operations":[${(value as Operation[]).map((operation) => `{${encodeWrite(operation)}}`).join()}]`;
    case "ifAbsent":
      return value === false ? "" : `"if_absent":${encodeValue(value)}`;
    case "ifPresent":
      return value === false ? "" : `"if_present":${encodeValue(value)}`;
    case "ifValueHash":
      return `"if_value_hash":${encodeValue(value)}`;
    case "idempotencyKey":
      return `"idempotency_key":${encodeValue(value)}`;
    case "depth":
      return `"depth":${encodeValue(value)}`;
  }
  throw new TypeError(`option ${name} is unknown, expected one of ifAbsent, ifPresent, ifValueHash, idempotencyKey, depth`);
}
