/** The error codes of the API. */
export type ErrorCode =
  | "invalid_argument" | "unauthenticated" | "permission_denied" | "not_found" | "write_loop" | "resnapshot" | "condition_failed"
  | "too_large" | "overloaded" | "slow_subscriber" | "internal" | "unavailable" | "outcome_unknown" | "disk_full";

/** A node sends each code with this HTTP status. */
export const STATUSES_BY_CODE: Record<ErrorCode, number> = {
  invalid_argument: 400, unauthenticated: 401, permission_denied: 403, not_found: 404, write_loop: 409, resnapshot: 410, condition_failed: 412,
  too_large: 413, overloaded: 429, slow_subscriber: 429, internal: 500, unavailable: 503, outcome_unknown: 504, disk_full: 507,
};

const TEMPORARY_CODES: ErrorCode[] = ["unavailable", "overloaded", "outcome_unknown", "slow_subscriber", "internal"];

export const isTemporary = (code: ErrorCode): boolean => TEMPORARY_CODES.includes(code);

/** A failure with an error code of the API. A write that fails with any code but outcome_unknown was not applied. */
export class RootdiffError extends Error {
  override name = "RootdiffError";

  constructor(readonly code: ErrorCode, message: string, options?: ErrorOptions) {
    super(message, options);
  }
}

/**
 * Why no node has answered a request. "unreachable" shows that it was not sent. A browser reports that as "disconnected" too.
 * "foreign" is an answer of another server.
 */
export type EndpointProblem = "unreachable" | "disconnected" | "timeout" | "foreign";

/** The failure of one endpoint. Its code is unavailable. */
export class EndpointError extends RootdiffError {
  constructor(readonly endpoint: string, readonly problem: EndpointProblem, detail: string, options?: ErrorOptions) {
    super("unavailable", `${endpoint}: ${detail}`, options);
  }
}
