package history

import "github.com/fourwinds-freight/rootdiff/internal/base/prefetch"

// Prefetch announces a call of Prepare.
func (s *Store) Prefetch() {
	prefetch.Target(&s.tree)
	prefetch.Target(&s.staging)
	prefetch.Read(s.view.Load())
}
