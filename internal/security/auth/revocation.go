package auth

import (
	"context"
	"sync"
)

// Revocation ends the running requests of one token. It is safe for concurrent use, and the zero value accepts the token.
type Revocation struct {
	mutex   sync.Mutex // Guards the fields below.
	err     error
	cancels map[context.Context]context.CancelCauseFunc
}

// RejectToken cancels the context of every request of the token before it returns, and refuses later requests with err.
func (r *Revocation) RejectToken(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, cancel := range r.cancels {
		cancel(tokenRejectedError{err})
	}
	r.err, r.cancels = err, nil
}

// addRequest returns the argument of RejectToken, or else nil. The caller must then call removeRequest.
func (r *Revocation) addRequest(ctx context.Context, cancel context.CancelCauseFunc) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return r.err
	}
	if r.cancels == nil {
		r.cancels = map[context.Context]context.CancelCauseFunc{}
	}
	r.cancels[ctx] = cancel
	return nil
}

func (r *Revocation) removeRequest(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.cancels, ctx)
}
