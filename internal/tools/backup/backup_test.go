package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const testShardCount = 3

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster, its expected records, and a store for its backups.
type fixture struct {
	*testing.T
	cluster  *localcluster.Cluster
	store    *client.Client
	baseURL  string
	s3       S3Config
	random   *rand.Rand
	expected map[string]string
}

func startCluster(t *testing.T, config localcluster.Config) (*localcluster.Cluster, *client.Client) {
	config.NodeCount = 1
	cluster := clustertest.Start(t, config)
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return cluster, store
}

func newFixture(t *testing.T, baseURL string, s3 S3Config, retention time.Duration) *fixture {
	f := &fixture{T: t, baseURL: baseURL, s3: s3, random: rand.New(rand.NewPCG(1, 2)), expected: map[string]string{}}
	f.cluster, f.store = startCluster(t, localcluster.Config{ShardCount: testShardCount, Retention: retention})
	return f
}

func (f *fixture) getURL(name string) string { return f.baseURL + "/" + name }

// changeRecords puts and deletes random keys. Some values are empty.
func (f *fixture) changeRecords(count int) {
	for range count {
		key := fmt.Sprint("key", f.random.IntN(300))
		if f.random.IntN(3) == 0 {
			delete(f.expected, key)
			require.NoError(f, f.store.DeleteAsync(f.Context(), []byte(key), nil))
			continue
		}
		f.expected[key] = fmt.Sprint(f.random.Uint64() | 1<<63)[:f.random.IntN(8)]
		require.NoError(f, f.store.PutAsync(f.Context(), []byte(key), []byte(f.expected[key]), nil))
	}
	require.NoError(f, f.store.Flush(f.Context()))
}

// createBackup makes an increment unless parentName is empty.
func (f *fixture) createBackup(name, parentName string, options CreateOptions) *Manifest {
	if options.S3 = f.s3; parentName != "" {
		options.Since = f.getURL(parentName)
	}
	manifest, err := Create(f.Context(), f.store, f.getURL(name), options)
	require.NoError(f, err)
	return manifest
}

func (f *fixture) verifyBackup(name string) error {
	_, err := Verify(f.Context(), f.getURL(name), ReadOptions{S3: f.s3})
	return err
}

func readRecords(t *testing.T, store *client.Client) map[string]string {
	records := map[string]string{}
	for record, err := range store.Scan(t.Context(), client.ScanOptions{}) {
		require.NoError(t, err)
		records[string(record.Key)] = string(record.Value)
	}
	return records
}

// requireRestore restores twice, since the second run compares the chain with the records of the first.
func (f *fixture) requireRestore(name string, shardCount int, expected map[string]string) {
	_, target := startCluster(f.T, localcluster.Config{ShardCount: shardCount})
	for range 2 {
		_, err := Restore(f.Context(), target, f.getURL(name), ReadOptions{S3: f.s3})
		require.NoError(f, err)
		require.Equal(f, expected, readRecords(f.T, target))
	}
}

func (f *fixture) openLocation(name string) location {
	opened, err := openLocation(f.getURL(name), f.s3)
	require.NoError(f, err)
	return opened
}

func (f *fixture) readFile(source location, name string) []byte {
	data, err := io.ReadAll(&fileReader{ctx: f.Context(), location: source, name: name, buffer: make([]byte, 100)})
	require.NoError(f, err)
	return data
}

// replaceFile removes the file if data is nil.
func (f *fixture) replaceFile(destination location, name string, data []byte) {
	_ = destination.removeFile(f.Context(), name) // It may be absent.
	if data != nil {
		require.NoError(f, destination.commitFile(f.Context(), name, data))
	}
}

func testRandomChain(f *fixture) {
	var parentName string
	var manifests []*Manifest
	for index := range maxChainLength + 2 {
		f.changeRecords([]int{0, 3, 200}[f.random.IntN(3)])
		name, options := fmt.Sprint("backup", index), CreateOptions{}
		if index == 5 {
			options.ExcludedShards = []uint32{1}
		}
		manifests, parentName = append(manifests, f.createBackup(name, parentName, options)), name
		if index == 5 {
			require.ErrorIs(f, f.verifyBackup(name), client.ErrConditionFailed)
			continue
		}
		recordCount, _ := manifests[index].SumShards()
		require.EqualValues(f, len(f.expected), recordCount)
		require.Equal(f, index%maxChainLength == 0, manifests[index].Parent == nil, name)
		if index%8 == 6 {
			require.NoError(f, f.verifyBackup(name))
		}
		if index == maxChainLength-1 {
			f.requireRestore(name, testShardCount+2, f.expected)
		}
	}
	require.Equal(f, []bool{true, false}, []bool{manifests[6].Shards[0].IsIncrement, manifests[6].Shards[1].IsIncrement})
	f.requireRestore(parentName, testShardCount, f.expected)
}

func testDamagedChain(f *fixture) {
	var manifests []*Manifest
	for index, parentName := range []string{"", "backup0", "backup1"} {
		f.changeRecords(200)
		manifests = append(manifests, f.createBackup(fmt.Sprint("backup", index), parentName, CreateOptions{}))
	}
	f.createBackup("other", "", CreateOptions{})
	otherManifest := f.readFile(f.openLocation("other"), manifestFileName)
	_, target := startCluster(f.T, localcluster.Config{ShardCount: testShardCount})
	requireRefusal := func(description string) {
		require.ErrorIs(f, f.verifyBackup("backup2"), ErrDamaged, description)
		_, err := Restore(f.Context(), target, f.getURL("backup2"), ReadOptions{S3: f.s3})
		require.ErrorIs(f, err, ErrDamaged, description)
	}
	for index, manifest := range manifests {
		link := f.openLocation(fmt.Sprint("backup", index))
		for _, name := range []string{manifestFileName, manifest.getFileName(2)} {
			original := f.readFile(link, name)
			flipped := slices.Clone(original)
			flipped[len(flipped)/2] ^= 1
			for variant, data := range [][]byte{nil, original[:len(original)-2], flipped, append(slices.Clone(original), 0), otherManifest, f.readFile(link, manifest.getFileName(1))} {
				f.replaceFile(link, name, data)
				requireRefusal(fmt.Sprintf("backup %d, file %s, variant %d", index, name, variant))
				if variant == 0 {
					_, err := Create(f.Context(), f.store, f.getURL("next"), CreateOptions{S3: f.s3, Since: f.getURL("backup2")})
					require.ErrorIs(f, err, ErrDamaged)
				}
			}
			f.replaceFile(link, name, original)
		}
	}
	require.NoError(f, f.verifyBackup("backup2"))
	link := f.openLocation("backup0")
	files, err := link.listFiles(f.Context())
	require.NoError(f, err)
	for name := range files {
		f.replaceFile(link, name, nil)
	}
	requireRefusal("the full backup is deleted")
	require.Empty(f, readRecords(f.T, target))
}

func TestRandomChainRestoresToEqualRecords(t *testing.T) {
	t.Parallel()
	testRandomChain(newFixture(t, t.TempDir(), S3Config{}, 0))
}

func TestMissingOrAlteredLinkIsRefused(t *testing.T) {
	t.Parallel()
	testDamagedChain(newFixture(t, "file://"+t.TempDir(), S3Config{}, 0))
}

func TestIncrementOfAnotherClusterOrTimeIsFull(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir(), S3Config{}, 0)
	f.changeRecords(200)
	earlierRecords := readRecords(t, f.store)
	at := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(at) + 100*time.Millisecond)
	f.changeRecords(200)
	f.createBackup("later", "", CreateOptions{})
	require.Nil(t, f.createBackup("earlier", "later", CreateOptions{At: at}).Parent)
	f.requireRestore("earlier", testShardCount, earlierRecords)
	require.NotNil(t, f.createBackup("current", "earlier", CreateOptions{}).Parent)
	require.NoError(t, f.verifyBackup("current"))

	other := newFixture(t, f.baseURL, S3Config{}, 0)
	other.changeRecords(10)
	require.Nil(t, other.createBackup("other", "current", CreateOptions{}).Parent)
	require.NoError(t, other.verifyBackup("other"))
}

// The roots of the chain without a hold are later than those of the held one, and expire first.
func TestHoldKeepsTheParentOfANamedChain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir(), S3Config{}, time.Second)
	f.changeRecords(200)
	named := CreateOptions{Name: "nightly", OnNotice: func(message string) { t.Error(message) }}
	first := f.createBackup("held0", "", named)
	connection, err := f.cluster.Nodes()[0].DialListener()
	require.NoError(t, err)
	defer connection.Close()
	admin := rootdiffv1.NewAdminClient(connection)
	_, err = admin.HoldConsumer(t.Context(), &rootdiffv1.HoldConsumerRequest{Name: "nightly", LimitMs: uint64(time.Hour.Milliseconds())})
	require.NoError(t, err)
	for index := range 2 {
		attemptCount := 0
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			attemptCount++
			f.changeRecords(50)
			name := fmt.Sprint("unheld", index, "-", attemptCount)
			f.createBackup(name, "", CreateOptions{})
			for range 20 {
				f.changeRecords(20)
				time.Sleep(200 * time.Millisecond)
			}
			assert.Nil(t, f.createBackup(name+"-next", name, CreateOptions{}).Parent)
			assert.NoError(t, f.verifyBackup(name+"-next"))
		}, 2*time.Minute, time.Millisecond)
		next := f.createBackup(fmt.Sprint("held", index+1), fmt.Sprint("held", index), named)
		require.NotNil(t, next.Parent)
		require.Equal(t, first.Slot, next.Slot)
	}
	f.requireRestore("held2", testShardCount, f.expected)
	consumers, err := admin.ListConsumers(t.Context(), &rootdiffv1.ListConsumersRequest{})
	require.NoError(t, err)
	require.Len(t, consumers.Consumers, 1)
}

func TestFailedCreateLeavesNoFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir(), S3Config{}, 0)
	f.changeRecords(200)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, os.MkdirAll(f.getURL("backup"), 0o700))
	_, err := Create(ctx, f.store, f.getURL("backup"), CreateOptions{OnProgress: func(string, int64, float64) {
		_ = os.WriteFile(filepath.Join(f.getURL("backup"), manifestFileName), []byte("of another run"), 0o600)
	}})
	require.ErrorIs(t, err, os.ErrExist)
	files, err := f.openLocation("backup").listFiles(ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]int64{manifestFileName: int64(len("of another run"))}, files)
}

func TestS3NeedsStaticCredentials(t *testing.T) {
	_, err := openLocation("s3://backups/monday", S3Config{Endpoint: "http://127.0.0.1:1"})
	require.ErrorContains(t, err, "AWS_ACCESS_KEY_ID")
	_, err = openLocation("s3://backups/monday", S3Config{Endpoint: "127.0.0.1:1", AccessKeyID: "id", SecretAccessKey: "secret"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
