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

# install_conda_package takes a package of conda-forge and one of its programs.
install_conda_package() {
	local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/rootdiff-ci/$1
	export PATH="$PATH:$prefix/bin"
	command -v "$2" >/dev/null || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$1"
}

# install_go_tool takes PACKAGE@VERSION.
install_go_tool() { command -v "$(basename "${1%@*}")" >/dev/null || go install "$1"; }
