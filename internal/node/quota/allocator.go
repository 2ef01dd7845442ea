package quota

import (
	"sync"
	"time"
)

// reportLifetime ends the demand of a node that has stopped reporting.
const reportLifetime = 4 * ReportInterval

// Allocator divides each token's limit among the nodes: in proportion to their demands, and what those leave evenly. A report
// takes constant time. The zero value is ready for concurrent use.
type Allocator struct {
	mutex   sync.Mutex // Guards the fields below.
	reports map[reportKey]report
	// totals has the sums of reports by token name.
	totals  map[string]Amounts
	sweptAt time.Time
}

type reportKey struct {
	tokenName string
	nodeID    uint32
}

type report struct {
	demand     Amounts
	receivedAt time.Time
}

// AllocateShares takes the result of Limiter.TakeDemands on one of nodeCount nodes, and returns that node's fractions of the limits.
func (a *Allocator) AllocateShares(now time.Time, nodeID uint32, nodeCount int, demands map[string]Amounts) map[string]Amounts {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.sweptAt) >= ReportInterval {
		a.sweepReports(now)
	}
	shares := make(map[string]Amounts, len(demands))
	for name, demand := range demands {
		key := reportKey{name, nodeID}
		total, share := a.totals[name], Amounts{}
		for index := range demand {
			total[index] += demand[index] - a.reports[key].demand[index]
			share[index] = demand[index]/max(total[index], 1) + max(1-total[index], 0)/float64(max(nodeCount, 1))
		}
		a.reports[key], a.totals[name], shares[name] = report{demand, now}, total, share
	}
	return shares
}

func (a *Allocator) sweepReports(now time.Time) {
	reports := map[reportKey]report{}
	a.totals = map[string]Amounts{}
	for key, current := range a.reports {
		if now.Sub(current.receivedAt) < reportLifetime {
			total := a.totals[key.tokenName]
			reports[key], a.totals[key.tokenName] = current, Amounts{total[Writes] + current.demand[Writes], total[Bytes] + current.demand[Bytes]}
		}
	}
	a.reports, a.sweptAt = reports, now
}
