// The entry point for browsers, and for every other runtime with fetch. README.md is the manual.
export { Client } from "./client.js";
export type { ClientOptions, HashedRecord, KeyRange, RangeOptions, RangeResult, ScanOptions, StoredRecord } from "./client.js";
export { EndpointError, RootdiffError } from "./errors.js";
export type { EndpointProblem, ErrorCode } from "./errors.js";
export type { BatchHandler, Change, ChangeBatch, FollowOptions, FollowStatus } from "./follow.js";
export { fromBytes, isText, toBytes } from "./text.js";
export type { Data } from "./text.js";
export type { Writer } from "./writer.js";
export type { BatchOptions, Condition, Operation, Write, WriteOptions, WriteResult } from "./writes.js";
