// Package hugepage puts the Go heap on transparent huge pages where the kernel grants them only on
// request, which is the default of most distributions. See journal/runtime-tuning.md.
package hugepage
