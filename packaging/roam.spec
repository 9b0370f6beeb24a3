# For build-rpm, which has laid the files out. The scripts spell out systemd's macros, which Debian's rpmbuild lacks.
%global debug_package %{nil}
%global __os_install_post %{nil}
%global _build_id_links none

Name: roam
Version: %{roam_version}
Release: 1
Summary: Spread the processes of ordinary programs over idle machines
License: MIT OR Apache-2.0
ExclusiveArch: x86_64

%description
roam runs a job on its owner's workstation while its processes move to idle
machines of the cluster. Each still behaves as if it had never left: files,
signals, process IDs and clocks are those of its home. Programs need no change,
and the kernel no patch. A desktop's owner always comes first.

%install
cp -a %{staged}/. %{buildroot}

%post
if [ "$1" = 1 ]; then
  systemctl --quiet enable roam.service roam-sleep.service || true
fi
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload || true
  # Not a restart: the daemon knows when the new program can take over its jobs.
  if systemctl --quiet is-active roam.service; then
    systemctl reload roam.service || true
    systemctl start roam-shutdown.service || true
  elif systemctl --quiet is-enabled roam.service; then
    systemctl start roam.service || true
  fi
fi

%preun
if [ "$1" = 0 ]; then
  if systemctl --quiet is-active roam.service roam-shutdown.service; then
    roam drain --shutdown || true
    systemctl stop roam.service roam-shutdown.service || true
  fi
  systemctl --quiet disable roam.service roam-sleep.service || true
fi

%postun
if [ "$1" = 0 ]; then
  rm -rf /var/cache/roam || true
fi

%files
%dir /etc/roam
%config(noreplace) /etc/roam/roam.toml
/usr/bin/roam
/usr/lib/systemd/system/*
/usr/lib/NetworkManager/dispatcher.d/pre-down.d/50-roam
/usr/share/roam
/usr/share/bash-completion/completions/roam
/usr/share/fish/vendor_completions.d/roam.fish
/usr/share/zsh/site-functions/_roam
/usr/share/man/man*/*
/usr/share/doc/roam
