package admission

import (
	"context"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/frame"
)

// NewChannelAccounts returns the argument of rpc.NewFramedServerOptions. The streams between nodes, whose methods
// begin with peerPrefix, get no account: replication never yields.
func (b *Budget) NewChannelAccounts(peerPrefix string) func(context.Context, string) frame.Account {
	return func(ctx context.Context, method string) frame.Account {
		if strings.HasPrefix(method, peerPrefix) {
			return nil
		}
		return channelAccount{streamUpload{b.OpenAccount(ctx, nil)}, b.OpenAccount(ctx, nil)}
	}
}

// channelAccount has one Account per direction, so that the progress of one does not hide a stall of the other.
type channelAccount struct {
	streamUpload
	responses *Account
}

func (a channelAccount) BeginSend(byteCount int) {
	a.responses.BeginTransfer(byteCount + MessageOverheadBytes)
}

func (a channelAccount) EndSend(byteCount int) {
	a.responses.EndTransfer(byteCount + MessageOverheadBytes)
}
