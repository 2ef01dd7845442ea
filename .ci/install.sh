# Functions that install missing tools, for the scripts in this directory.

install_packages() {
	local package missing=()
	for package; do
		[[ $(dpkg-query --show --showformat '${Status}' "$package" 2>/dev/null) == *'ok installed' ]] || missing+=("$package")
	done
	((${#missing[@]})) || return 0
	apt-get update -qq
	DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# install_go_tool takes PACKAGE@VERSION.
install_go_tool() { command -v "$(basename "${1%@*}")" >/dev/null || go install "$1"; }
