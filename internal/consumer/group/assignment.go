package group

// isIncomplete returns GroupAssignment.is_incomplete for the member id, which gets the sorted grantedShards.
func (m *membership) isIncomplete(id string, grantedShards []uint32) bool {
	grantee := m.members[id]
	if isForming := !m.unreadSince.IsZero(); isForming || grantee == nil {
		return true
	}
	for index := range m.placements {
		if target := m.placements[index].target; target == nil || target == grantee && !containsShard(grantedShards, m.shards[index]) {
			return true
		}
	}
	return false
}
