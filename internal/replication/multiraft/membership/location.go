package membership

// Location names the zone and the machine of a node. The nodes of either can fail together.
type Location struct{ Zone, Host string }

// keepsSpread reports whether voters, which has gained added, gives its zone and its machine no more votes than they have now,
// or no greater share than they will have. A growth of the voters may reach their future number, so some desired node always qualifies.
func (v *View) keepsSpread(voters []ReplicaID, added ReplicaID) bool {
	if v.GetLocation == nil {
		return true
	}
	own := v.GetLocation(added.GetNodeID())
	for _, isShared := range []func(Location) bool{
		func(other Location) bool { return other.Zone == own.Zone },
		func(other Location) bool { return other == own },
	} {
		countShared := func(nodes []NodeID) (count int) {
			for _, node := range nodes {
				if isShared(v.GetLocation(node)) {
					count++
				}
			}
			return count
		}
		limit := countShared(v.Desired)
		if len(voters) == len(v.Voters) {
			limit = limit * len(voters) / len(v.Desired)
		}
		if countShared(ListNodes(voters)) > max(limit, countShared(ListNodes(v.Voters))) {
			return false
		}
	}
	return true
}
