//go:build !purego

package symbolcode

const hasAssembly = true

// advanceLanesAssembly is Encoder.advanceLanes.
//
//go:noescape
func advanceLanesAssembly(e *Encoder, output, input []byte, lanes *[laneCount]lane)

// decodePrefixAssembly is Table.decodePrefix.
//
//go:noescape
func decodePrefixAssembly(t *Table, destination, coded []byte) (read, written int)
