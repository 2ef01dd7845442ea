package cli_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyExport(t *testing.T) {
	s := newShell(t)
	s.putRecords("verify/", 500)
	s.writeFile("roots.json", s.runCommand("export", "all.jsonl", "-o", "json"))
	lines := slices.Collect(strings.Lines(s.readFile("all.jsonl")))
	slices.Reverse(lines)
	reversed := strings.Join(lines, "")
	shard := s.listShards()[s.locateKey("Zoë")]
	require.Equal(t, true, s.withStdin(reversed).runJSON("verify")["verified"])
	s.withStdin(s.runCommand("export", "--format", "csv")).runCommand("verify", "--roots", "roots.json")
	s.runCommand("verify", "all.jsonl", "--shard", fmt.Sprint(shard.Shard), "--root", string(shard.Cursor))

	const line = `{"key":"Zoë","value":"Zoë"}` + "\n"
	for _, replacement := range []string{"", `{"key":"Zoë","value":"Zoe"}` + "\n", line + `{"key":"{Zoë}extra","value":""}` + "\n"} {
		stdout, _ := s.withStdin(strings.Replace(reversed, line, replacement, 1)).expectExitCode(exitFailure, "verify", "--roots", "roots.json", "-o", "json")
		mismatches := s.parseObject(stdout)["mismatches"].([]any)
		require.Len(t, mismatches, 1)
		require.EqualValues(t, shard.Shard, mismatches[0].(map[string]any)["shard"])
	}
	s.runCommand("put", "verify/newer", "")
	s.expectError(exitFailure, "1 of 4 shards", "verify", "all.jsonl")
}

func TestVerifyNamesKeysThatDiffer(t *testing.T) {
	s := newShell(t)
	s.putRecords("{named}/", 300)
	s.runCommand("put", "{named}/changed", "1")
	s.writeFile("all.jsonl", s.runCommand("export"))
	s.writeFile("some.jsonl", s.runCommand("export", "--prefix", "{named}/"))
	s.runCommand("put", "{named}-outside", "")
	require.Contains(t, s.runCommand("verify", "some.jsonl", "--prefix", "{named}/"), "verified: ")

	s.runCommand("put", "{named}/changed", "2")
	s.runCommand("put", "{named}/new", "")
	s = s.withStdin(`{"key":"{named}/old","value":""}`)
	stdout, _ := s.expectExitCode(exitFailure, "verify", "all.jsonl", "-")
	require.Contains(t, stdout, "records\n  missing\t{named}-outside\n  different\t{named}/changed\n  missing\t{named}/new\n  extra\t{named}/old\n")
	stdout, _ = s.expectExitCode(exitFailure, "verify", "some.jsonl", "-", "--prefix", "{named}/", "--max-keys", "1", "-o", "json")
	mismatch := s.parseObject(stdout)["mismatches"].([]any)[0].(map[string]any)
	require.EqualValues(t, 3, mismatch["difference_count"])
	require.Equal(t, []any{map[string]any{"kind": "different", "key": "{named}/changed"}}, mismatch["keys"])
}

func TestVerifyDiffAndFollow(t *testing.T) {
	s := newShell(t)
	shard := fmt.Sprint(s.locateKey("{copy}"))
	s.runCommand("put", "{copy}/deleted", "1")
	before := s.listShards()[s.locateKey("{copy}")]
	s.writeFile("snapshot.jsonl", s.runCommand("diff", shard, "-o", "json"))
	s.runCommand("del", "{copy}/deleted")
	s.runCommand("put", "{copy}/added", "1")
	root := s.listRoots()[before.Shard].String()
	changes := s.runCommand("diff", "--from", string(before.Cursor), "-o", "json", "--old-values")
	s.runCommand("verify", "snapshot.jsonl", "--root", before.Root.String())
	s.withStdin(changes).runCommand("verify", "snapshot.jsonl", "-", "--root", root)
	s.expectError(exitFailure, "does not match", "verify", "snapshot.jsonl", "--root", root)
	s.withStdin(strings.Replace(changes, `"value":"1"`, `"value":"2"`, 1)).expectError(exitFailure, "does not match", "verify", "snapshot.jsonl", "-", "--root", root)

	follow := s.startStream("follow")
	pending := map[any]bool{}
	for _, root := range s.listRoots() {
		pending[root.String()] = true
	}
	follow.readUntil(func(line map[string]any) bool { delete(pending, line["root"]); return len(pending) == 0 })
	follow.stopProcess(os.Kill)
	// The new snapshot drops the deleted key of the old one.
	s.runCommand("verify", "snapshot.jsonl", s.writeFile("follow.jsonl", follow.text.String()))
}

func TestVerifyProof(t *testing.T) {
	s := newShell(t)
	s.runCommand("put", "{proof}/present", "delivered")
	shard := s.locateKey("{proof}")
	roots := s.listRoots()
	root := roots[shard].String()
	present, absent := s.runCommand("get", "{proof}/present", "--proof"), s.runCommand("get", "{proof}/absent", "--proof")
	require.Equal(t, true, s.withStdin(present).runJSON("verify", "--proof", "--root", root)["found"])
	require.Contains(t, s.withStdin(absent).runCommand("verify", "--proof"), "is absent")

	proof := s.parseObject(present)["proof_base64"].(string)
	for _, tampered := range []string{
		strings.Replace(present, "delivered", "lost", 1),
		strings.Replace(present, "/present", "/presence", 1),
		strings.Replace(present, `"found":true`, `"found":false`, 1),
		strings.Replace(present, proof, proof[:8]+proof[12:], 1),
		strings.Replace(absent, "/absent", "/present", 1),
		strings.Replace(absent, `"found":false`, `"found":true,"value":""`, 1),
	} {
		s.withStdin(tampered).expectError(exitFailure, "invalid proof", "verify", "--proof", "--root", root)
	}
	s.withStdin(present).expectError(exitFailure, "invalid proof", "verify", "--proof", "--root", strings.Repeat("ab", 32))

	// A valid absence proof from another shard's tree says nothing about the key.
	// The two keys are adjacent, so that one proof shows the absence of both.
	otherKey := "{proof"
	for s.locateKey(otherKey) == shard {
		otherKey += "-"
	}
	foreign := strings.Replace(s.runCommand("get", otherKey, "--proof"), otherKey, "{proof}/present", 1)
	s.withStdin(foreign).expectError(exitFailure, "invalid proof", "verify", "--proof")
	foreignRoot, foreignShard := s.parseObject(foreign)["root"].(string), fmt.Sprint(s.locateKey(otherKey))
	s.withStdin(foreign).expectError(exitUsage, "pass --shard", "verify", "--proof", "--root", foreignRoot)
	s.withStdin(foreign).expectError(exitFailure, "invalid proof", "verify", "--proof", "--root", foreignRoot, "--shard", foreignShard)
	s.withStdin(absent).runCommand("verify", "--proof", "--root", root, "--shard", fmt.Sprint(shard))
}

func TestVerifyRefusesIncompleteRoots(t *testing.T) {
	s := newShell(t).withEmptyCluster(shardCount)
	presentKey, firstShardKey := "present", "absent"
	for s.locateKey(presentKey) == 0 {
		presentKey += "-"
	}
	for s.locateKey(firstShardKey) != 0 {
		firstShardKey += "-"
	}
	s.runCommand("put", presentKey, "delivered")
	for name, path := range map[string]string{"all.json": "/v1/shards", "first.json": "/v1/shards?shards=0"} {
		body, err := s.cluster.Nodes()[0].Fetch(t.Context(), path)
		require.NoError(t, err)
		s.writeFile(name, string(body))
		s.writeFile("uncounted-"+name, strings.Replace(string(body), `,"shard_count":4`, "", 1))
	}
	s.writeFile("export.json", s.runCommand("export", "all.jsonl", "-o", "json"))
	absent := s.withStdin(s.runCommand("get", firstShardKey, "--proof"))
	absent.runCommand("verify", "--proof", "--roots", "all.json")
	absent.runCommand("verify", "--proof", "--roots", "export.json")
	absent.runCommand("verify", "--proof", "--roots", "uncounted-all.json", "--shard-count", "4")

	foreign := s.withStdin(strings.Replace(absent.stdin, firstShardKey, presentKey, 1))
	foreign.expectError(exitUsage, "lists 1 shards, expected all 4", "verify", "--proof", "--roots", "first.json")
	foreign.expectError(exitUsage, "pass --shard-count", "verify", "--proof", "--roots", "uncounted-first.json")
	s.expectError(exitUsage, "lists 1 shards, expected all 4", "verify", s.writeFile("empty.jsonl", ""), "--roots", "first.json")
}
