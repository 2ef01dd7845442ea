package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrubWritesDamagedAndDeletedFilesAgain(t *testing.T) {
	for name, damage := range map[string]func(node *testNode, path string) error{
		"deleted file": func(node *testNode, path string) error { return node.fs.Remove(path) },
		"flipped bit": func(node *testNode, path string) error {
			data, err := node.fs.UnsafeGetFileDataBuffer(path)
			if err == nil {
				data[len(data)/2] ^= 1
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				c.waitUntilSettled()
				node, fileNames := c.getFollower(), append(slices.Clone(membershipFileNames), metadataFileName)
				scrubFiles := func() {
					node.agent.ScrubFiles()
					c.waitUntil("intact files", func() bool {
						return !slices.ContainsFunc(fileNames, func(name string) bool { return node.agent.directory.verifyFile(name) != nil })
					})
				}
				scrubFiles()
				for _, fileName := range fileNames {
					require.NoError(t, damage(node, "/placement/"+fileName))
					require.Error(t, node.agent.directory.verifyFile(fileName))
					scrubFiles()
				}
			})
		})
	}
}
