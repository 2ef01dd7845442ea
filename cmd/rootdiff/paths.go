package main

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// pathFlagPattern matches the name of each flag that takes a path.
	pathFlagPattern = regexp.MustCompile(`(^|-)(dir|file|binary)$|^(cacert|cert|key|history|roots|until)$`)
	// pathUsagePattern matches the usage line of each command whose arguments are paths.
	pathUsagePattern = regexp.MustCompile(`\b(FILE|DIR)\b`)
	urlSchemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.:-]+):/`)
)

// validatePaths refuses a URL in place of a path, which the filesystem would take as a directory named after the scheme.
func validatePaths(command *cobra.Command, arguments []string) (err error) {
	validatePath := func(name, path string) {
		if match := urlSchemePattern.FindStringSubmatch(path); match != nil && err == nil {
			// The rest of a URL may hold a password.
			err = newUsageError(`%s is a URL with the unsupported scheme %q, expected a local path; a local directory named "%[2]s:" needs the prefix "./"`,
				name, match[1])
		}
	}
	if name := pathUsagePattern.FindString(command.Use); name != "" {
		for _, argument := range arguments {
			validatePath(name, argument)
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if pathFlagPattern.MatchString(flag.Name) {
			validatePath("--"+flag.Name, flag.Value.String())
		}
	})
	return err
}
