package placement

import (
	"errors"
	"io"
	"io/fs"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// ScrubFiles has each file that a restart could not read written again from memory. It must follow Start.
func (a *Agent) ScrubFiles() {
	if err := a.directory.create(); err != nil {
		a.config.Logger.Warn("cannot create the directory of the metadata", "error", err)
	}
	for _, name := range membershipFileNames {
		if err := a.directory.verifyFile(name); err != nil {
			a.config.Logger.Warn("writing a damaged or deleted file again", "file", name, "error", err)
			wait.Notify(a.membershipDamaged)
		}
	}
	replica := a.confirmation.replica.Load()
	if replica == nil {
		return
	}
	if err := a.directory.verifyFile(metadataFileName); err != nil {
		// A replica has no file before its first flush.
		if !errors.Is(err, fs.ErrNotExist) {
			a.config.Logger.Warn("writing a damaged or deleted file again", "file", metadataFileName, "error", err)
		}
		a.isMetadataFileDamaged.Store(true)
		replica.RequestFlush()
	}
}

// verifyFile reads past the page cache.
func (d directory) verifyFile(name string) error {
	file, err := directio.FS{FS: d.fs}.Open(d.fs.PathJoin(d.path, name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data); err != nil {
		return err
	}
	return decodeFile(data, &emptypb.Empty{})
}
