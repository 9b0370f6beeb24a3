//! The metrics and alerts, as Debian's Prometheus sees them.

use std::path::PathBuf;

use roam_tests::{Lab, Node, PATIENCE, SIGPWR, wait_until};

use super::{in_repository, set};

fn tool(name: &str) -> PathBuf {
    let path = in_repository("target/prometheus/usr/bin").join(name);
    assert!(path.exists(), "there is no {name}; run `make tools`");
    path
}

#[track_caller]
fn wait_for_answer(node: Node, query: &str) {
    let ask = || node.exec(&["promtool", "query", "instant", "http://127.0.0.1:9090", query]).stdout.contains("=>");
    wait_until(query, PATIENCE, ask);
}

#[test]
fn prometheus_scrapes_a_cluster_and_raises_an_alert_for_a_loss() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    set(host, "metrics = \"0.0.0.0:7627\"");
    for file in [tool("prometheus"), tool("promtool"), in_repository("packaging/prometheus/alerts.yml")] {
        home.install(&file);
    }
    let config = "global: { scrape_interval: 1s, evaluation_interval: 1s }\nrule_files: [alerts.yml]\n\
                  scrape_configs: [{ job_name: roam, static_configs: [{ targets: ['127.0.0.1:7627', 'n1:7627'] }] }]";
    home.write("prometheus.yml", config);
    let _prometheus = home.spawn("exec prometheus --config.file prometheus.yml --storage.tsdb.path /tmp/data");
    let (job, _) = home.start_program("--on n1", "hold_memory 20");

    let fetch = "import urllib.request as u; print(u.urlopen('http://127.0.0.1:7627/metrics').read().decode(), end='')";
    let page = home.exec(&["python3", "-c", fetch]).stdout;
    home.command(&["promtool", "check", "metrics"]).input(page.clone()).finish().ok();
    let alerts = home.read("alerts.yml");
    for name in
        alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| word.starts_with("roam_"))
    {
        assert!(page.contains(&format!("# TYPE {name} ")), "an alert needs {name}");
    }

    wait_for_answer(home, "sum(roam_peers{state='up'}) == 2 and sum(roam_jobs) == 1 and sum(roam_moves_total) >= 1");
    wait_for_answer(home, "roam_guests{instance='n1:7627'} == 1 and roam_guest_memory_bytes > 20e6");
    host.crash();
    assert_eq!(job.wait().signal(), Some(SIGPWR));
    wait_for_answer(home, "ALERTS{alertname='RoamProcessesLost', alertstate='firing'}");
    wait_for_answer(home, "roam_ended_jobs_total == 1 and roam_jobs == 0");
    assert!(home.log().contains("a process was lost"));
}

#[test]
fn each_alert_fires_when_it_should_and_none_when_all_is_well() {
    let mut promtool = std::process::Command::new(tool("promtool"));
    promtool.args(["test", "rules"]).arg(in_repository("packaging/prometheus/alerts_test.yml"));
    roam_tests::Launch::new(promtool).finish().ok();
}
