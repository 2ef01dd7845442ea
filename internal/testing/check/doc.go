// Package check runs clients against a cluster under faults, records what they send and receive, and
// validates that history against each promise of docs/guarantees.md.
//
// It uses only public interfaces, and has its own implementation of docs/tree-format.md. Recording
// (Run) and validation (Validate) are separate: a verdict is a function of the History alone.
package check
