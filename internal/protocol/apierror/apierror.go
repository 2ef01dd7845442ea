// Package apierror defines the error codes that every interface shares, and their gRPC and HTTP forms.
package apierror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// Code is an error class. It is itself an error, so errors.Is(err, code) matches any Error with it.
type Code string

// Public codes.
const (
	Resnapshot       Code = "resnapshot"
	NotFound         Code = "not_found"
	ConditionFailed  Code = "condition_failed"
	InvalidArgument  Code = "invalid_argument"
	TooLarge         Code = "too_large"
	DiskFull         Code = "disk_full"
	WriteLoop        Code = "write_loop"
	Overloaded       Code = "overloaded"
	Unavailable      Code = "unavailable"
	OutcomeUnknown   Code = "outcome_unknown"
	Unauthenticated  Code = "unauthenticated"
	PermissionDenied Code = "permission_denied"
	SlowSubscriber   Code = "slow_subscriber"
	Internal         Code = "internal"
)

// Codes of the routed protocol, which the Go client handles by itself.
const (
	NotLeader      Code = "not_leader"
	SequenceGap    Code = "sequence_gap"
	SessionExpired Code = "session_expired"
	SlotClosed     Code = "slot_closed"
)

const errorInfoDomain = "rootdiff"

// clusterCheckedKey marks an Unauthenticated status of a node that compares the cluster ID before the credential. The refusal
// of any other node may come from another cluster at a reused address, and so says nothing about the credential.
const clusterCheckedKey = "cluster_checked"

// misdirectedKey marks the status of an Error with IsMisdirected.
const misdirectedKey = "misdirected"

var statusesByCode = map[Code]struct {
	grpc codes.Code
	http int
}{
	Resnapshot:       {codes.OutOfRange, http.StatusGone},
	NotFound:         {codes.NotFound, http.StatusNotFound},
	ConditionFailed:  {codes.FailedPrecondition, http.StatusPreconditionFailed},
	InvalidArgument:  {codes.InvalidArgument, http.StatusBadRequest},
	TooLarge:         {codes.InvalidArgument, http.StatusRequestEntityTooLarge},
	DiskFull:         {codes.ResourceExhausted, http.StatusInsufficientStorage},
	WriteLoop:        {codes.Aborted, http.StatusConflict},
	Overloaded:       {codes.ResourceExhausted, http.StatusTooManyRequests},
	Unavailable:      {codes.Unavailable, http.StatusServiceUnavailable},
	OutcomeUnknown:   {codes.Unknown, http.StatusGatewayTimeout},
	Unauthenticated:  {codes.Unauthenticated, http.StatusUnauthorized},
	PermissionDenied: {codes.PermissionDenied, http.StatusForbidden},
	SlowSubscriber:   {codes.ResourceExhausted, http.StatusTooManyRequests},
	Internal:         {codes.Internal, http.StatusInternalServerError},
	NotLeader:        {codes.Unavailable, http.StatusServiceUnavailable},
	SequenceGap:      {codes.Aborted, http.StatusConflict},
	SessionExpired:   {codes.Aborted, http.StatusConflict},
	SlotClosed:       {codes.Unavailable, http.StatusServiceUnavailable},
}

func (c Code) Error() string { return string(c) }

// Error is a failure with a Code.
type Error struct {
	Code    Code
	Message string
	// Leader is the node to try next after NotLeader, or 0.
	Leader uint32
	// MayApply is true if the failed attempt of a write may still be applied.
	MayApply bool
	// KnownIndex is the index with which to open a new session after SessionExpired.
	KnownIndex uint64
	// IsMisdirected is true if the call has reached another node than the one that its address means, and had no effect.
	IsMisdirected bool
}

// New returns an Error with a formatted message of bounded size. It may replace elements of arguments.
func New(code Code, format string, arguments ...any) *Error {
	abbreviateArguments(arguments)
	return &Error{Code: code, Message: shortenMessage(fmt.Sprintf(format, arguments...))}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Unwrap returns the Code.
func (e *Error) Unwrap() error { return e.Code }

// HTTPStatus returns the response status for e.
func (e *Error) HTTPStatus() int { return statusesByCode[e.Code].http }

// GRPCStatus lets a gRPC handler return e directly.
func (e *Error) GRPCStatus() *status.Status {
	// WithDetails fails only for codes.OK, which a code from a newer release would map to.
	grpcCode := max(statusesByCode[e.Code].grpc, codes.Unknown)
	info := &errdetails.ErrorInfo{Domain: errorInfoDomain, Reason: string(e.Code)}
	if e.Code == Unauthenticated {
		info.Metadata = map[string]string{clusterCheckedKey: "true"}
	} else if e.IsMisdirected {
		info.Metadata = map[string]string{misdirectedKey: "true"}
	}
	detailed, _ := status.New(grpcCode, shortenMessage(e.Message)).WithDetails(info)
	return detailed
}

// Convert classifies a non-nil error: an Error in its chain, a gRPC status, a context error
// (Unavailable), or else Internal.
func Convert(err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	if code, ok := errors.AsType[Code](err); ok {
		return New(code, "%v", err)
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return New(Unavailable, "%v", err)
	}
	grpcStatus, ok := status.FromError(err)
	if !ok {
		return New(Internal, "%v", err)
	}
	for _, detail := range grpcStatus.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.Domain == errorInfoDomain {
			if Code(info.Reason) == Unauthenticated && info.Metadata[clusterCheckedKey] == "" {
				return newEarlierReleaseError(grpcStatus)
			}
			return &Error{Code: Code(info.Reason), Message: grpcStatus.Message(), IsMisdirected: info.Metadata[misdirectedKey] != ""}
		}
	}
	if grpcStatus.Code() == codes.Unimplemented {
		return newEarlierReleaseError(grpcStatus)
	}
	return &Error{Code: Unavailable, Message: grpcStatus.Message()}
}

func newEarlierReleaseError(refusal *status.Status) *Error {
	return New(Unavailable, "the node runs an earlier release than this program; stop all nodes, and upgrade them together (%s)", refusal.Message())
}

// ToProto returns err as a message of the routed protocol; nil for nil.
func ToProto(err error) *rootdiffv1.Error {
	if err == nil {
		return nil
	}
	e := Convert(err)
	return &rootdiffv1.Error{Code: string(e.Code), Message: e.Message, Leader: e.Leader, MayApply: e.MayApply, KnownIndex: e.KnownIndex}
}

// FromProto is the inverse of ToProto for a non-nil message.
func FromProto(message *rootdiffv1.Error) *Error {
	return &Error{Code: Code(message.Code), Message: message.Message, Leader: message.Leader, MayApply: message.MayApply, KnownIndex: message.KnownIndex}
}

// WriteHTTP sends err as a complete JSON response.
func WriteHTTP(response http.ResponseWriter, err error) {
	e := Convert(err)
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.WriteHeader(e.HTTPStatus())
	_ = json.NewEncoder(response).Encode(map[string]string{"code": string(e.Code), "message": e.Message})
}
