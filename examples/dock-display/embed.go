// Package dockdisplay embeds the static dock display page, for "rootdiff demo --keep-running".
package dockdisplay

import "embed"

// Files holds the page.
//
//go:embed index.html style.css *.js
var Files embed.FS
