// Package admission decides what work a node accepts, and when.
//
// A Budget bounds the memory that the node holds for its clients.
package admission
