package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// markerEnvironment is a machine or container in which a log runs.
type markerEnvironment struct {
	host      HostIdentity
	markerFS  vfs.FS
	directory string
}

func newMarkerEnvironment(machineID, hostName, bootID string) markerEnvironment {
	return markerEnvironment{HostIdentity{machineID, hostName, bootID}, vfs.NewMem(), "/markers"}
}

// runLog writes to the log in fs, after calling inspect unless that is nil. It returns the leftover markers at the start.
func (e markerEnvironment) runLog(t *testing.T, fs vfs.FS, inspect func(*Log)) []string {
	config := newTestConfig(fs, e.markerFS)
	config.Host, config.MarkerPath = e.host, e.directory+"/disk-"+e.host.BootID
	config.GetDirectoryID = func(path string) string { return fmt.Sprintf("%p%s", e.markerFS, path) }
	log := openLog(t, config)
	leftovers := log.ListLeftoverMarkers()
	if inspect != nil {
		inspect(log)
	}
	require.NoError(t, log.EnableMarker())
	writeEntries(t, log, 1, 1)
	require.NoError(t, log.Close())
	return leftovers
}

func TestFormerMarkerIsALeftoverUnlessItIsProvenGone(t *testing.T) {
	first := newMarkerEnvironment("machine", "oslo", "1")
	otherDirectory, noMachineID, noBootID := first, newMarkerEnvironment("", "oslo", "1"), newMarkerEnvironment("machine", "oslo", "")
	otherDirectory.directory = "/other"
	for name, test := range map[string]struct {
		first, second         markerEnvironment
		deletesMarker, isGone bool
	}{
		"restart":                      {first, first, false, true},
		"restart without a boot ID":    {noBootID, noBootID, false, true},
		"marker deleted":               {first, first, true, true},
		"marker deleted, no boot ID":   {noBootID, noBootID, true, false},
		"other directory":              {first, otherDirectory, false, true},
		"reboot":                       {first, newMarkerEnvironment("machine", "oslo", "2"), false, true},
		"reboot without a machine ID":  {noMachineID, newMarkerEnvironment("", "oslo", "2"), false, false},
		"container":                    {first, newMarkerEnvironment("machine", "oslo", "1"), false, false},
		"other machine":                {first, newMarkerEnvironment("other", "oslo", "2"), false, false},
		"clone with another host name": {first, newMarkerEnvironment("machine", "bergen", "2"), false, false},
	} {
		t.Run(name, func(t *testing.T) {
			fs, path := vfs.NewMem(), "/markers/disk-"+test.first.host.BootID
			require.Empty(t, test.first.runLog(t, fs, nil))
			if test.deletesMarker {
				require.NoError(t, test.first.markerFS.Remove(path))
			}
			var expected []string
			if !test.isGone {
				expected = []string{path + " on host oslo"}
			}
			for range 2 {
				require.Equal(t, expected, test.second.runLog(t, fs, nil))
			}
			if _, err := test.first.markerFS.Stat(path); name == "other directory" {
				require.Error(t, err)
			}
		})
	}
}

func TestLeftoverMarkersLastUntilTheyAreErasedOrForgotten(t *testing.T) {
	fs := vfs.NewMem()
	oslo, bergen, lund := newMarkerEnvironment("a", "oslo", "1"), newMarkerEnvironment("b", "bergen", "2"), newMarkerEnvironment("c", "lund", "3")
	oslo.runLog(t, fs, nil)
	bergen.runLog(t, fs, nil)
	require.Equal(t, []string{"/markers/disk-1 on host oslo", "/markers/disk-2 on host bergen"}, lund.runLog(t, fs, nil))
	require.Equal(t, []string{"/markers/disk-2 on host bergen", "/markers/disk-3 on host lund"}, oslo.runLog(t, fs, (*Log).ForgetLeftoverMarkers))
	require.Empty(t, oslo.runLog(t, fs, nil))
}

func TestUnknownMarkerRecordProvesNothing(t *testing.T) {
	damaged := markerRecord{Marker: markerLocation{HostIdentity{"machine", "oslo", "1"}, "/markers/disk-1", "7"}}.encode()
	damaged[len(damaged)-12] ^= 1
	for record, expected := range map[string]string{
		"/markers/disk-1": "/markers/disk-1 on the host of an earlier run", "": "not recorded", string(damaged): "not recorded",
	} {
		fs, environment := vfs.NewMem(), newMarkerEnvironment("machine", "oslo", "1")
		replaceRecord := func() {
			require.NoError(t, writeSmallFile(fs, fs.PathJoin(newTestConfig(fs, fs).Directory, markerRecordFileName), record))
		}
		environment.runLog(t, fs, nil)
		replaceRecord()
		require.Empty(t, environment.runLog(t, fs, func(log *Log) { require.Equal(t, Current, log.GetDiskState()) }))
		replaceRecord()
		leftovers := newMarkerEnvironment("machine", "oslo", "2").runLog(t, fs, nil)
		require.Len(t, leftovers, 1)
		require.Contains(t, leftovers[0], expected)
	}
}
