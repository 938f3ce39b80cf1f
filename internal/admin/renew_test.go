package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
)

func TestCredentialsOfEveryReleaseAreRenewedWithNothingChangedButTheirDates(t *testing.T) {
	for format := 1; format <= 4; format++ {
		dir, original := t.TempDir(), fmt.Sprint("../../cmd/tidewater/testdata/format-", format)
		check(t, os.CopyFS(dir, os.DirFS(original)))
		check(t, os.Chmod(filepath.Join(dir, authorityFile), 0o600))
		folder, err := OpenFolder(dir)
		check(t, err)
		results, err := folder.Renew(RenewOptions{Validity: 28 * identity.DefaultValidity})
		if check(t, err); len(results) < 3 {
			t.Fatalf("format %d has the results %v", format, results)
		}
		for _, r := range results {
			if r.Name == "stolen" {
				if !errors.Is(r.Err, ErrRevoked) {
					t.Errorf("format %d: the revoked name got %v", format, r.Err)
				}
				continue
			}
			file, err := os.ReadFile(filepath.Join(original, "credentials", r.Name+".pem"))
			check(t, errors.Join(r.Err, err))
			holder, err := identity.Parse(file)
			check(t, err)
			was := holder.Self()
			check(t, holder.TakeRenewal(r.Certificate))
			is, want := holder.Self(), was
			want.Signed, want.Expiry = is.Signed, is.Expiry
			if is != want || !is.Expiry.After(was.Expiry) {
				t.Errorf("format %d: %#v became %#v", format, was, is)
			}
		}
	}
}
