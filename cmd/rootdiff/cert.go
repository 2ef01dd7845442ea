package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

func init() { addCommand(newCertCommand) }

func newCertCommand(global *globalFlags) *cobra.Command {
	const year = 365 * 24 * time.Hour
	var directory string
	group := &cobra.Command{Use: "cert", Short: "Create and revoke TLS certificates"}
	group.PersistentFlags().StringVar(&directory, "dir", "certs", "directory of the CA and of the new files")

	addSubcommand := func(command *cobra.Command, lifetime time.Duration, create func(name string, hosts []string, lifetime time.Duration) error) {
		command.Flags().DurationVar(&lifetime, "lifetime", lifetime, "time until the certificate expires")
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{certificate.AuthorityName}
			}
			name := arguments[0]
			if name != filepath.Base(name) || lifetime <= 0 {
				return newUsageError("expected a file name and a positive --lifetime, actual %q and %s", name, lifetime)
			}
			if err := create(name, arguments, lifetime); err != nil {
				return err
			}
			certificatePath, keyPath := certificate.GetPaths(directory, name)
			if global.isJSON() {
				return writeJSON(command.OutOrStdout(), map[string]string{"certificate": certificatePath, "key": keyPath})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "wrote %s and %s\n", certificatePath, keyPath)
			return err
		}
		group.AddCommand(command)
	}
	addSubcommand(&cobra.Command{
		Use: "create-ca", Short: "Create the cluster's certificate authority", Args: cobra.NoArgs,
		Example: "  rootdiff cert create-ca --dir certs",
	}, 10*year, func(_ string, _ []string, lifetime time.Duration) error {
		return certificate.CreateAuthority(directory, lifetime)
	})
	addSubcommand(&cobra.Command{
		Use: "create-node HOST...", Short: "Create a node's certificate for its names and IP addresses", Args: cobra.MinimumNArgs(1),
		Example: "  rootdiff cert create-node a1.example.com 192.0.2.11 localhost",
	}, year, func(name string, hosts []string, lifetime time.Duration) error {
		return certificate.Create(directory, name, certificate.RoleNode, hosts, lifetime)
	})
	addSubcommand(&cobra.Command{
		Use: "create-admin NAME", Short: "Create a client certificate with the read, write and admin rights", Args: cobra.ExactArgs(1),
		Example: "  rootdiff cert create-admin operator",
	}, year, func(name string, _ []string, lifetime time.Duration) error {
		return certificate.Create(directory, name, certificate.RoleAdmin, nil, lifetime)
	})
	group.AddCommand(newCertRevokeCommand(global, &directory))
	return group
}

func newCertRevokeCommand(global *globalFlags, directory *string) *cobra.Command {
	command := &cobra.Command{
		Use: "revoke FILE", Short: "Add a certificate to the revocation list in the CA file", Args: cobra.ExactArgs(1),
		Long: "Add a certificate to the revocation list in ca.crt. It takes effect on each node within a second\n" +
			"of copying that file there, also for open connections.",
		Example: "  rootdiff cert revoke certs/operator.crt --force",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := confirmAction(command, "Every node or administrator that uses %s will lose access.", arguments[0]); err != nil {
				return err
			}
			if err := certificate.Revoke(*directory, arguments[0]); err != nil {
				return newUsageError("%v", err)
			}
			authorityPath, _ := certificate.GetPaths(*directory, certificate.AuthorityName)
			if global.isJSON() {
				return writeJSON(command.OutOrStdout(), map[string]string{"ca_file": authorityPath})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "wrote %s; copy it to every node and administrator to apply the revocation\n", authorityPath)
			return err
		},
	}
	addForceFlag(command)
	return command
}
