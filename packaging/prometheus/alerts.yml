# Alerts for a cluster whose nodes are scraped as the job "roam". Desktops are switched off all the time, so one node
# that is down is no news.
groups:
  - name: roam
    rules:
      - alert: RoamMostNodesDown
        expr: avg(up{job="roam"}) < 0.5
        for: 15m
        annotations:
          summary: More than half of the nodes do not answer.

      - alert: RoamProcessesLost
        expr: increase(roam_lost_processes_total[15m]) > 0
        annotations:
          summary: "{{ $labels.instance }} has lost processes with their hosts; `roam events` there says which and why."

      - alert: RoamNodeAlone
        expr: roam_peers{state="up"} == 0 and on () count(roam_info) > 1
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} is running but hears no other node; run `roam doctor` there."

      - alert: RoamWorkWaitsBesideIdleCores
        expr: sum(roam_waiting_processes) > 0 and sum(roam_spare_cores) > 0.1 * sum(roam_slots)
        for: 10m
        annotations:
          summary: Processes wait while over a tenth of the cores are idle; `roam why` at their home says what they lack.

      - alert: RoamProtocolsDiffer
        expr: count(count by (protocol) (roam_info)) > 1
        for: 1d
        annotations:
          summary: An upgrade has split the cluster for a day; see roam_info and roam_upgrade_waiting.

      - alert: RoamCertificateNotRenewed
        expr: roam_certificate_life_ratio < 0.3
        for: 2h
        annotations:
          summary: "{{ $labels.instance }} cannot renew its certificate; is the first machine's daemon running?"

      - alert: RoamCacheDiskFull
        expr: roam_cache_disk_free_bytes < 2 ^ 30
        for: 30m
        annotations:
          summary: "{{ $labels.instance }} has under 1 GB free for its cache, and may refuse guests."
