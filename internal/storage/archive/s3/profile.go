package s3

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const profileAdvice = "use a profile with only keys, or with a credential_process such as " +
	"'aws configure export-credentials --profile ROLE'"

// profileFiles returns those in which AWS's own programs look a profile up.
func profileFiles(getenv func(string) string) []string {
	usual := func(name string) string {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		return filepath.Join(home, ".aws", name)
	}
	return []string{
		cmp.Or(getenv("AWS_CONFIG_FILE"), usual("config")), cmp.Or(getenv("AWS_SHARED_CREDENTIALS_FILE"), usual("credentials")),
	}
}

// checkProfile refuses one that the library would misread: it ignores a role, and without keys it sends its requests
// unsigned. A failure to get the keys may pass, and each request reports it.
func checkProfile(keys *credentials.Credentials, profile string, files []string) error {
	for _, file := range files {
		if namesRole(file, profile) {
			return fmt.Errorf("the AWS profile %.80q has a role_arn in %s, and tidewater assumes no role; %s", profile, file, profileAdvice)
		}
	}
	found, err := keys.GetWithContext(nil)
	if err == nil && (found.AccessKeyID == "" || found.SecretAccessKey == "") {
		return fmt.Errorf("the AWS profile %.80q has no keys; %s", profile, profileAdvice)
	}
	return nil
}

func namesRole(file, profile string) bool {
	sections, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, SkipUnrecognizableLines: true}, file)
	if err != nil {
		return false
	}
	return sections.Section(profile).Key("role_arn").String() != "" ||
		sections.Section("profile "+profile).Key("role_arn").String() != ""
}
