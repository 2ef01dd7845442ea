//go:build !amd64 || purego

package symbolcode

const hasAssembly = false

func advanceLanesAssembly(e *Encoder, output, input []byte, lanes *[laneCount]lane) {
	e.advanceLanes(output, input, lanes[:])
}

func decodePrefixAssembly(t *Table, destination, coded []byte) (read, written int) {
	return t.decodePrefix(destination, coded)
}
