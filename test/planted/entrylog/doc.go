// Package entrylog records changes of directory entries until their directory is synced, so that a simulated power loss
// can undo them. It needs Linux.
package entrylog
