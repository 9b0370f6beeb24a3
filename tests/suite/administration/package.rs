//! What is in the package. `make check-package` installs it, on machines with systemd.

use std::fs;
use std::process::Command;

use roam_tests::{Lab, Launch, roam_binary};

use super::in_repository;

#[test]
fn the_package_has_the_program_its_unit_manual_and_completions() {
    let folder = tempfile::tempdir().expect("a folder");
    let script = r#"
        "$0" . && dpkg-deb -x roam_*.deb .
        grep -x ManagedOOMPreference=omit lib/systemd/system/roam.service
        perl -e 'require "./etc/needrestart/conf.d/roam.conf"; ($unit, $restarts) = %{$nrconf{override_rc}};
            exit !("roam.service" =~ $unit && $restarts == 0)'
        test -f lib/systemd/system/roam-shutdown.service
        test -f lib/systemd/system/roam-sleep.service -a -f usr/share/zsh/vendor-completions/_roam
        zcat usr/share/man/man1/roam-run.1.gz | grep 'shuffle'
        zcat usr/share/man/man5/roam.toml.5.gz | grep 'reserve_cores'
        usr/bin/roam daemon --check --config etc/roam/roam.toml
        set +e; . usr/share/bash-completion/completions/roam
        COMP_WORDS=(roam doc) COMP_CWORD=1; _roam roam doc roam; echo "${COMPREPLY[@]}""#;
    let mut bash = Command::new("bash");
    bash.args(["-ec", script]).arg(in_repository("packaging/build-deb")).current_dir(&folder);
    let output = Launch::new(bash).env("ROAM_BIN", roam_binary()).finish().ok();
    assert!(output.ends_with("\ndoctor"), "{output}");
}

#[test]
fn the_rpm_has_the_files_of_the_deb() {
    let folder = tempfile::tempdir().expect("a folder");
    let script = r#"
        "$0/build-deb" . >&2 && dpkg-deb -x roam_*.deb deb && "$0/build-rpm" . >&2
        rpm --root "$PWD/rpm" --dbpath /db --install --nodeps --noscripts roam-*.x86_64.rpm
        cp -r deb/lib deb/usr && rm -r deb/lib deb/etc/needrestart deb/usr/share/{doc,roam/apparmor} rpm/db rpm/usr/share/doc
        mv deb/usr/share/zsh/{vendor-completions,site-functions}
        diff -r deb rpm >&2
        rpm --query --package --scripts roam-*.rpm | sed -E 's/^[a-z]+ scriptlet.*//' | sh -n
        rpm --query --package --configfiles roam-*.rpm"#;
    let mut bash = Command::new("bash");
    bash.args(["-ec", script]).arg(in_repository("packaging")).current_dir(&folder);
    assert_eq!(Launch::new(bash).env("ROAM_BIN", roam_binary()).finish().ok(), "/etc/roam/roam.toml");
}

#[test]
fn the_commented_settings_have_every_flag_and_each_example_is_good() {
    let lab = Lab::with_nodes(1);
    let text = fs::read_to_string(in_repository("packaging/roam.toml")).expect("the settings");
    let lines = text.lines().map(|line| line.trim_start_matches('#'));
    let examples: Vec<_> = lines.filter(|line| line.starts_with(char::is_lowercase)).collect();
    lab.node(0).write("all.toml", examples.join("\n"));
    lab.node(0).shell("roam daemon --check --config all.toml").ok();

    let help = lab.node(0).shell("roam daemon -h").ok();
    let flags = help.lines().filter_map(|line| line.trim().strip_prefix("--")?.split(' ').next());
    let mut keys: Vec<_> =
        flags.filter(|flag| !["config", "check"].contains(flag)).map(|flag| flag.replace('-', "_")).collect();
    let mut shown: Vec<_> = examples.iter().filter_map(|line| line.split(' ').next()).collect();
    keys.sort();
    shown.sort();
    assert_eq!(keys, shown);
}

#[test]
fn lines_for_the_journal_have_a_priority_and_fields_and_no_time() {
    let lab = Lab::with_nodes(1);
    let script = "touch log; export JOURNAL_STREAM=$(stat -c %d:%i log)
        roam daemon --state /tmp/state --socket /tmp/socket --port 7000 2>>log &
        until grep -q 'no metrics' log && grep -q 'is up' log; do sleep 0.02; done; kill $!; cat log";
    let log = lab.node(0).shell(script).ok();
    let has = |start: &str| log.lines().any(|line| line.starts_with(start) && line.ends_with(" part=daemon"));
    assert!(has("<6>the daemon is up node=n0 ") && has("<3>there are no metrics"), "{log}");
}
