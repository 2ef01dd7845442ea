package raftlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// HostIdentity names one boot of one machine. An empty field is unknown, and proves nothing.
type HostIdentity struct {
	MachineID string `json:"machine_id,omitempty"`
	HostName  string `json:"host_name,omitempty"`
	BootID    string `json:"boot_id,omitempty"`
}

// hasRebootedSince reports whether h is known to be a later boot of the machine of former.
func (h HostIdentity) hasRebootedSince(former HostIdentity) bool {
	isKnown := h.MachineID != "" && h.HostName != "" && h.BootID != "" && former.BootID != ""
	return isKnown && h.MachineID == former.MachineID && h.HostName == former.HostName && h.BootID != former.BootID
}

// markerLocation says where a run has kept its marker.
type markerLocation struct {
	HostIdentity
	Path string `json:"path,omitempty"`
	// DirectoryID is Config.GetDirectoryID of the directory of Path.
	DirectoryID string `json:"directory_id,omitempty"`
}

func (l markerLocation) String() string {
	switch {
	case l.Path == "":
		return "that of an earlier run whose path is not recorded"
	case l.HostName == "":
		return l.Path + " on the host of an earlier run"
	}
	return l.Path + " on host " + l.HostName
}

// markerRecord is the contents of markerRecordFileName: JSON, and a checksum.
type markerRecord struct {
	// Marker is that of the last run.
	Marker markerLocation `json:"marker"`
	// Leftovers are the markers of earlier runs that may still match a copy of the log.
	Leftovers []markerLocation `json:"leftovers,omitempty"`
}

func (r markerRecord) encode() []byte {
	data, _ := json.Marshal(r) // It has only strings.
	data = append(data, make([]byte, 8)...)
	putTrailingChecksum(data)
	return data
}

// decodeMarkerRecord returns an unknown location for a missing or damaged record. Before format version 4 the file held only a path.
func decodeMarkerRecord(data []byte) (record markerRecord) {
	switch {
	case len(data) > 8 && hasTrailingChecksum(data) && json.Unmarshal(data[:len(data)-8], &record) == nil:
		return record
	case len(data) > 0 && data[0] == '/':
		return markerRecord{Marker: markerLocation{Path: string(data)}}
	}
	return markerRecord{}
}

func (log *Log) locateMarker(path string) markerLocation {
	return markerLocation{log.config.Host, path, log.config.GetDirectoryID(log.config.MarkerFS.PathDir(path))}
}

// supersedeFormerMarkers follows openMarker, and precedes the first frame of a run. It keeps the markers that it cannot
// prove to be gone as leftovers.
func (log *Log) supersedeFormerMarkers() error {
	config := &log.config
	data, err := readOptionalFile(config.FS, config.FS.PathJoin(config.Directory, markerRecordFileName))
	if err != nil {
		return classifyReadError(err)
	}
	former := decodeMarkerRecord(data)
	log.markerRecord.Marker = log.locateMarker(config.MarkerPath)
	for index, location := range append(former.Leftovers, former.Marker) {
		isGone, err := log.eraseMarker(location)
		if err != nil {
			return fmt.Errorf("delete the sync marker of an earlier run: %w", err)
		}
		// If the disk is current, the last run has used this run's marker, or has logged only that its replicas are unproven.
		isHarmless := log.diskState == Empty || log.diskState == Current && index == len(former.Leftovers)
		if !isGone && !isHarmless && !slices.Contains(log.markerRecord.Leftovers, location) {
			log.markerRecord.Leftovers = append(log.markerRecord.Leftovers, location)
		}
	}
	// A record without a boot ID makes a later run list the marker as a leftover, so a current marker can stay in use.
	if former.Marker != log.markerRecord.Marker && (log.diskState != Current || former.Marker.BootID != "") {
		return log.suspendMarkerUntilRecorded()
	}
	if !slices.Equal(data, log.markerRecord.encode()) {
		log.startMarkerRecordWrite()
	}
	return nil
}

// eraseMarker deletes the marker at location if it can, and reports whether that marker is known to be gone, or to be this run's.
// A missing file proves that only in the recorded directory and boot, since a container may have its own directory at that path.
func (log *Log) eraseMarker(location markerLocation) (isGone bool, _ error) {
	markerFS, own := log.config.MarkerFS, log.markerRecord.Marker
	// A marker with another name belongs to another boot or disk, and this boot never reads it.
	if markerFS.PathBase(location.Path) != markerFS.PathBase(own.Path) {
		return own.hasRebootedSince(location.HostIdentity), nil
	}
	present := log.locateMarker(location.Path)
	isOwnFile := present.Path == own.Path || present.DirectoryID != "" && present.DirectoryID == own.DirectoryID
	if !isOwnFile {
		if err := markerFS.Remove(location.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	isSameBoot := own.BootID != "" && own.BootID == location.BootID
	return isSameBoot && location.DirectoryID != "" && (location.DirectoryID == present.DirectoryID || location.DirectoryID == own.DirectoryID), nil
}

// ListLeftoverMarkers describes the markers of earlier runs that may still exist, and would prove a restored copy of the log current.
func (log *Log) ListLeftoverMarkers() (descriptions []string) {
	for _, location := range log.getMarkerRecord().Leftovers {
		descriptions = append(descriptions, location.String())
	}
	return descriptions
}

// ForgetLeftoverMarkers empties ListLeftoverMarkers, and stores that in the background. It must not be called during Close.
func (log *Log) ForgetLeftoverMarkers() {
	log.mutex.Lock()
	isRecordDue := len(log.markerRecord.Leftovers) > 0 && !log.closed
	log.markerRecord.Leftovers = nil
	log.mutex.Unlock()
	if isRecordDue {
		log.startMarkerRecordWrite()
	}
}

func (log *Log) getMarkerRecord() markerRecord {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.markerRecord
}
