package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// GetRateBucket returns the bucket that admits the writes of principal at this node, or nil if those have no limit. It takes no lock.
func (a *Agent) GetRateBucket(principal auth.Principal) *quota.Bucket {
	if !principal.IsToken {
		return nil
	}
	return a.rateLimiter.GetBucket(principal.Name)
}

// setRateLimits requires a.mutex.
func (a *Agent) setRateLimits(view *stateView) {
	limits := map[string]quota.Amounts{}
	for _, record := range view.state.Tokens.GetRecords() {
		if token := record.Token; token.WriteRate > 0 || token.ByteRate > 0 {
			limits[token.Name] = quota.Amounts{quota.Writes: float64(token.WriteRate), quota.Bytes: float64(token.ByteRate)}
		}
	}
	a.rateLimiter.SetLimits(limits, len(view.topology.GetNodes()))
}

func (s adminService) SetToken(ctx context.Context, request *rootdiffv1.SetTokenRequest) (*rootdiffv1.Token, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_SetToken_FullMethodName, request, (*leader).setToken)
}

func (l *leader) setToken(ctx context.Context, request *rootdiffv1.SetTokenRequest) (*rootdiffv1.Token, error) {
	if request.WriteRate == nil && request.ByteRate == nil {
		return nil, apierror.New(apierror.InvalidArgument, "expected a write rate, a byte rate or both")
	}
	var edited *rootdiffv1.Token
	err := l.mutate(ctx, func(d *draft) error {
		index, found := findToken(d.Tokens.GetRecords(), request.Name)
		if !found {
			return apierror.New(apierror.NotFound, "token %.80q does not exist", request.Name)
		}
		records := slices.Clone(d.Tokens.Records)
		records[index] = proto.CloneOf(records[index])
		edited = records[index].Token
		if request.WriteRate != nil {
			edited.WriteRate = *request.WriteRate
		}
		if request.ByteRate != nil {
			edited.ByteRate = *request.ByteRate
		}
		d.setTokens(records)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx) // A node that is late applies the limit once it has the state.
	return edited, nil
}

func formatTokenRates(amounts map[string]quota.Amounts) (rates []*peerpb.TokenRate) {
	for name, amount := range amounts {
		rates = append(rates, &peerpb.TokenRate{Name: name, Writes: amount[quota.Writes], Bytes: amount[quota.Bytes]})
	}
	return rates
}

func parseTokenRates(rates []*peerpb.TokenRate) map[string]quota.Amounts {
	amounts := make(map[string]quota.Amounts, len(rates))
	for _, rate := range rates {
		amounts[rate.Name] = quota.Amounts{quota.Writes: rate.Writes, quota.Bytes: rate.Bytes}
	}
	return amounts
}

// runRateReports exchanges the demands of the limited tokens for this node's shares, while those tokens write.
func (a *Agent) runRateReports() {
	for {
		select {
		case <-a.rateLimiter.Activated():
		case <-a.ctx.Done():
			return
		}
		for delay := quota.ReportInterval / 2; wait.Sleep(a.ctx, delay); delay = quota.ReportInterval {
			demands := a.rateLimiter.TakeDemands(time.Now())
			if len(demands) == 0 {
				break
			}
			request := &peerpb.TokenRates{NodeId: a.identity.Load().NodeID, Rates: formatTokenRates(demands)}
			// The limiter continues without an answer.
			response, _ := tryLeader(a.ctx, a, pollTimeout, peerpb.Placement_AllocateRates_FullMethodName, request, (*leader).allocateRates)
			a.rateLimiter.SetShares(time.Now(), parseTokenRates(response.GetRates()))
		}
	}
}

func (s peerService) AllocateRates(ctx context.Context, request *peerpb.TokenRates) (*peerpb.TokenRates, error) {
	return tryLeader(ctx, s.agent, pollTimeout, peerpb.Placement_AllocateRates_FullMethodName, request, (*leader).allocateRates)
}

func (l *leader) allocateRates(_ context.Context, request *peerpb.TokenRates) (*peerpb.TokenRates, error) {
	shares := l.rateAllocator.AllocateShares(time.Now(), request.NodeId, len(l.agent.GetTopology().GetNodes()), parseTokenRates(request.Rates))
	return &peerpb.TokenRates{NodeId: request.NodeId, Rates: formatTokenRates(shares), LightTokens: l.recordActivity(request)}, nil
}
