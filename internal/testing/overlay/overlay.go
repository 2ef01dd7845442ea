// Package overlay compiles test binaries from patched sources, with the flag -overlay of the go command. It changes no file.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// Patch replaces the only occurrence of Old in a file. With an empty Old, it adds a file whose contents are New.
// Path is relative to the module's root, or starts with $GOROOT.
type Patch struct {
	Path, Old, New string
	// ReplacesAll permits several occurrences.
	ReplacesAll bool
}

// ApplyPatches returns the root of the module, and the contents of the changed files by absolute path.
func ApplyPatches(patches []Patch) (moduleRoot string, files map[string]string, err error) {
	output, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", nil, fmt.Errorf("go env: %w", err)
	}
	goRoot, moduleFile, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	moduleRoot, files = filepath.Dir(moduleFile), map[string]string{}
	for _, patch := range patches {
		path := filepath.Join(moduleRoot, patch.Path)
		if relative, found := strings.CutPrefix(patch.Path, "$GOROOT"); found {
			path = filepath.Join(goRoot, relative)
		}
		if files[path] == "" && patch.Old != "" {
			data, err := os.ReadFile(path)
			if err != nil {
				return "", nil, err
			}
			files[path] = string(data)
		}
		if count := strings.Count(files[path], patch.Old); count == 0 || count > 1 && !patch.ReplacesAll {
			return "", nil, fmt.Errorf("%s: expected 1 occurrence of %q, actual %d; update the patch", path, patch.Old, count)
		}
		files[path] = strings.ReplaceAll(files[path], patch.Old, patch.New)
	}
	return moduleRoot, files, nil
}

// RunGo runs "go subcommand arguments..." on the patched sources, in the root of the module.
func RunGo(patches []Patch, subcommand string, arguments ...string) error {
	moduleRoot, files, err := ApplyPatches(patches)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "rootdiff-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{}
	for path, contents := range files {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(contents), 0o600); err != nil {
			return err
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	command := exec.Command("go", append([]string{subcommand, "-overlay", overlayPath}, arguments...)...)
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", subcommand, err, output)
	}
	return nil
}
