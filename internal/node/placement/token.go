package placement

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	secretPrefix = "rdt_"
	// maxTokenSetBytes bounds what every node receives and saves at each change of a token.
	maxTokenSetBytes = 1 << 20
)

var (
	tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	// rightsByName leaves out auth.Peer, which no token can have.
	rightsByName = map[string]auth.Rights{"read": auth.Read, "write": auth.Write, "admin": auth.Admin}
)

// tokenIndex maps the hash of a secret to its principal. A secret has 128 random bits, so an unsalted
// fast hash suffices, and the timing of a lookup reveals nothing about it.
type tokenIndex map[[sha256.Size]byte]auth.Principal

// buildTokenIndex returns the index of tokens, and ends the running requests of the tokens in previous that it lacks. That must
// precede the publication of their state, which lets the node confirm the revocation.
func buildTokenIndex(previous tokenIndex, tokens *peerpb.TokenSet) tokenIndex {
	index := tokenIndex{}
	for _, record := range tokens.GetRecords() {
		principal := auth.Principal{Name: record.Token.Name, Prefixes: record.Token.Prefixes, Consumers: record.Token.Consumers}
		for _, right := range record.Token.Rights {
			principal.Rights |= rightsByName[right]
		}
		hash := [sha256.Size]byte(record.SecretHash)
		principal.Revocation = cmp.Or(previous[hash].Revocation, new(auth.Revocation))
		index[hash] = principal
	}
	for hash, principal := range previous {
		if _, isKept := index[hash]; !isKept {
			principal.Revocation.RejectToken(auth.ErrUnknownToken)
		}
	}
	return index
}

// rejectTokens ends the running requests of all tokens with err.
func (index tokenIndex) rejectTokens(err error) {
	for _, principal := range index {
		principal.Revocation.RejectToken(err)
	}
}

// LookupToken returns the principal of a token's secret. It takes no lock.
func (a *Agent) LookupToken(secret string) (auth.Principal, bool) {
	principal, found := a.view.Load().tokens[sha256.Sum256([]byte(secret))]
	return principal, found
}

// HasCurrentTokens is false while LookupToken may miss a new token. The creation of one waits for this node for
// distributionTimeout, so older evidence proves nothing.
func (a *Agent) HasCurrentTokens() bool {
	return a.hasLeader() && min(time.Since(*a.lastSyncedAt.Load()), time.Since(a.confirmation.getTime())) < distributionTimeout
}

func checkTokenRequest(request *rootdiffv1.CreateTokenRequest) error {
	if !tokenNamePattern.MatchString(request.Name) {
		return apierror.New(apierror.InvalidArgument, "token name %q does not match %s", request.Name, tokenNamePattern)
	}
	if len(request.Rights) == 0 || slices.ContainsFunc(request.Rights, func(right string) bool { return rightsByName[right] == 0 }) {
		return apierror.New(apierror.InvalidArgument, "rights are %q, expected one or more of read, write and admin", request.Rights)
	}
	if slices.ContainsFunc(request.Prefixes, func(prefix []byte) bool { return len(prefix) == 0 }) {
		return apierror.New(apierror.InvalidArgument, "a prefix is empty; give no prefix to allow all keys")
	}
	for _, name := range request.Consumers {
		if name == "" || len(name) > wire.MaxConsumerNameBytes {
			return apierror.New(apierror.InvalidArgument, "a consumer name has %d bytes, expected 1 to %d", len(name), wire.MaxConsumerNameBytes)
		}
	}
	if len(request.Prefixes) > 0 && slices.Contains(request.Rights, "admin") {
		return apierror.New(apierror.InvalidArgument, "an admin token cannot be limited to prefixes, because it can create other tokens")
	}
	return nil
}

func findToken(records []*peerpb.TokenRecord, name string) (index int, found bool) {
	return slices.BinarySearchFunc(records, name, func(record *peerpb.TokenRecord, name string) int { return strings.Compare(record.Token.Name, name) })
}

func (l *leader) createToken(ctx context.Context, request *rootdiffv1.CreateTokenRequest) (*rootdiffv1.CreateTokenResponse, error) {
	if err := checkTokenRequest(request); err != nil {
		return nil, err
	}
	secret := secretPrefix + rand.Text()
	hash := sha256.Sum256([]byte(secret))
	record := &peerpb.TokenRecord{SecretHash: hash[:], Token: &rootdiffv1.Token{
		Name: request.Name, Rights: slices.Compact(slices.Sorted(slices.Values(request.Rights))),
		Prefixes: keyspace.NormalizePrefixes(request.Prefixes), Consumers: slices.Compact(slices.Sorted(slices.Values(request.Consumers))), CreatedUnixMs: time.Now().UnixMilli(),
	}}
	err := l.mutate(ctx, func(d *draft) error {
		index, found := findToken(d.Tokens.GetRecords(), request.Name)
		if found {
			return apierror.New(apierror.ConditionFailed, "token %q already exists", request.Name)
		}
		if size := proto.Size(d.Tokens) + proto.Size(record); size > maxTokenSetBytes {
			return apierror.New(apierror.TooLarge, "all tokens would take %d bytes, limit %d", size, maxTokenSetBytes)
		}
		d.setTokens(slices.Insert(slices.Clone(d.Tokens.GetRecords()), index, record))
		return nil
	})
	if err != nil {
		return nil, err
	}
	response, usableAt := &rootdiffv1.CreateTokenResponse{Token: record.Token, Secret: secret}, time.Now().Add(distributionTimeout)
	if len(l.awaitDistribution(ctx)) > 0 {
		response.RemainingWaitMs = uint32((max(time.Until(usableAt), 0) + time.Millisecond - 1).Milliseconds())
	}
	return response, nil
}

// readTokens reads through mutate, because a deposed leader's own state may hold a revoked token.
func (l *leader) readTokens(ctx context.Context) (*peerpb.TokenSet, error) {
	var tokens *peerpb.TokenSet
	err := l.mutate(ctx, func(d *draft) error {
		tokens = d.Tokens
		return nil
	})
	if errors.Is(err, apierror.OutcomeUnknown) {
		return nil, apierror.New(apierror.Unavailable, "the metadata leader could not confirm with a quorum that its tokens are current")
	} else if err != nil {
		return nil, err
	}
	return tokens, nil
}

func (l *leader) listTokens(ctx context.Context, _ *rootdiffv1.ListTokensRequest) (*rootdiffv1.ListTokensResponse, error) {
	tokens, err := l.readTokens(ctx)
	if err != nil {
		return nil, err
	}
	response := &rootdiffv1.ListTokensResponse{}
	for _, record := range tokens.GetRecords() {
		response.Tokens = append(response.Tokens, record.Token)
	}
	return response, nil
}
