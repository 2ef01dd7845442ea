package wire

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// A member of a consumer group renews its lease four times per lease, so one call may time out and be
// repeated on another node. A dead member's shards pass on at the end of its lease.
const (
	GroupHeartbeatInterval = 500 * time.Millisecond
	GroupLeaseDuration     = 2 * time.Second
	GroupHeartbeatTimeout  = GroupLeaseDuration / 2
)

// GroupStallTimeout is how long a live member may stay in one handler call, or leave a batch unconfirmed, before it loses
// its shards. It does not apply to stored cursors without a fenced sink.
const GroupStallTimeout = 5 * time.Minute

var generatedMemberID = regexp.MustCompile(`^auto-[\w./:@-]*-[A-Z2-7]{13}$`)

// GenerateMemberID returns a unique ID that tells an operator where the member runs.
func GenerateMemberID(origin string) string {
	return fmt.Sprintf("auto-%.64s-%.13s", unsafeShellCharacters.ReplaceAllString(origin, "_"), rand.Text())
}

// IsGeneratedMemberID reports whether id is a result of GenerateMemberID.
func IsGeneratedMemberID(id string) bool { return generatedMemberID.MatchString(id) }

var unsafeShellCharacters = regexp.MustCompile(`[^\w./:@-]`)

func quoteForShell(text string) string {
	if !unsafeShellCharacters.MatchString(text) {
		return text
	}
	quoted := strconv.Quote(text)
	return "$'" + strings.ReplaceAll(quoted[1:len(quoted)-1], "'", `\'`) + "'"
}

// FormatRemovalCommand returns the command that passes on the shards of a stopped member.
func FormatRemovalCommand(group, member string) string {
	if strings.HasPrefix(group, "-") {
		return fmt.Sprintf("rootdiff consumer remove --member %s -- %s", quoteForShell(member), quoteForShell(group))
	}
	return fmt.Sprintf("rootdiff consumer remove %s --member %s", quoteForShell(group), quoteForShell(member))
}

// UnknownMemberID stands for the members whose leases a recovery of the metadata group may have lost.
const UnknownMemberID = "unknown-after-recovery"

// DescribeBlockingMember says that shardCount shards wait for a member, and how to end the wait.
func DescribeBlockingMember(group, member string, shardCount int) string {
	if member == UnknownMemberID {
		return fmt.Sprintf("%d shards of group %q have had no known holder since a recovery, so a hung or cut-off member may still apply a batch, and a seek may be lost; "+
			"once every such member has certainly stopped and the cursors are right, run: %s", shardCount, group, FormatRemovalCommand(group, member))
	}
	return fmt.Sprintf("%d shards of group %q wait for member %q, which may still apply an unconfirmed batch; "+
		"restart it with that member ID or, once it has certainly stopped, run: %s", shardCount, group, member, FormatRemovalCommand(group, member))
}

// MaxConsumerNameBytes bounds the name of a consumer, an instance, a group or a member.
const MaxConsumerNameBytes = 128

// ValidateConsumerName checks the name of a consumer, a group or a member, which may be empty. subject says which it is.
func ValidateConsumerName(subject, name string) error {
	if len(name) > MaxConsumerNameBytes || !utf8.ValidString(name) {
		return apierror.New(apierror.InvalidArgument, "%s %.40q has %d bytes, expected UTF-8 of at most %d bytes", subject, name, len(name),
			MaxConsumerNameBytes)
	}
	return nil
}

// ErrMemberUnreachable is the cause with which a proxy cancels the Follow of a member that will not return. It then
// leaves the group at once, even if it has a fixed ID.
var ErrMemberUnreachable = apierror.New(apierror.Unavailable, "the member's machine has acknowledged no data for %s", GroupLeaseDuration-GroupHeartbeatInterval)
