package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// CheckSlot treats every slot with a name hash as closed.
func (s *testShard) CheckSlot(slot wire.SlotID) error {
	if slot.NameHash != 0 {
		return apierror.New(apierror.SlotClosed, "slot %s is closed", slot)
	}
	return nil
}

func TestClosedSlotGetsNoCachedPage(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{From: s.publishKeys(10, 1), To: s.publishKeys(10, 1)}
		consumer := s.openConsumer()
		for range 2 {
			require.Nil(t, consumer.readPage(request).Error)
		}
		require.EqualValues(t, 1, s.service.Stats().SharedPages)
		request.SlotNameHash = 1
		result := consumer.readPage(request)
		require.EqualValues(t, apierror.SlotClosed, result.Error.GetCode())
		require.Empty(t, result.Changes)
	})
}
