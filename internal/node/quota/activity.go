package quota

import (
	"maps"
	"sync"
	"time"
)

const (
	// ActivityInterval is how often a node reports the tokens that write through it.
	ActivityInterval = 500 * time.Millisecond
	// activityLifetime is for how long a write makes its token light or bulk.
	activityLifetime = 4 * ActivityInterval
)

// Activity knows which tokens have lately written, on one node or in the cluster. A token is light unless one of
// those writes was bulk. The zero value is ready for concurrent use.
type Activity struct {
	mutex  sync.Mutex
	tokens map[string]*tokenActivity
}

type tokenActivity struct{ writtenAt, bulkAt time.Time }

// RecordWrite reports whether no token was active before.
func (a *Activity) RecordWrite(now time.Time, tokenName string, isBulk bool) (isFirst bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	token, isFirst := a.tokens[tokenName], len(a.tokens) == 0
	if isFirst {
		a.tokens = map[string]*tokenActivity{}
	}
	if token == nil {
		token = &tokenActivity{}
		a.tokens[tokenName] = token
	}
	if token.writtenAt = now; isBulk {
		token.bulkAt = now
	}
	return isFirst
}

// ListTokens returns the tokens that have written within maxAge, and forgets those that are no longer active.
func (a *Activity) ListTokens(now time.Time, maxAge time.Duration) (light, bulk []string, isActive bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.tokens, func(_ string, token *tokenActivity) bool { return now.Sub(token.writtenAt) >= activityLifetime })
	for name, token := range a.tokens {
		switch {
		case now.Sub(token.writtenAt) > maxAge:
		case now.Sub(token.bulkAt) < activityLifetime:
			bulk = append(bulk, name)
		default:
			light = append(light, name)
		}
	}
	return light, bulk, len(a.tokens) > 0
}

// ListLightTokens returns those that are active, in no order.
func (a *Activity) ListLightTokens(now time.Time) []string {
	light, _, _ := a.ListTokens(now, activityLifetime)
	return light
}
