# For `promtool test rules`: a cluster in which every alert is due, and one in which none is.
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      - { series: 'up{job="roam",instance="a"}', values: 0x300 }
      - { series: 'roam_info{instance="a",protocol="1"}', values: 1x300 }
      - { series: 'roam_info{instance="b",protocol="2"}', values: 1x300 }
      - { series: 'roam_lost_processes_total{instance="a"}', values: 0+1x300 }
      - { series: 'roam_peers{instance="a",state="up"}', values: 0x300 }
      - { series: 'roam_waiting_processes{instance="a"}', values: 50x300 }
      - { series: 'roam_spare_cores{instance="b"}', values: 4x300 }
      - { series: 'roam_slots{instance="b"}', values: 8x300 }
      - { series: 'roam_cache_disk_free_bytes{instance="a"}', values: 1000x300 }
      - { series: 'roam_certificate_life_ratio{instance="a"}', values: 0.2x300 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25h, exp_samples: [{ value: 7 }] }
  - interval: 5m
    input_series:
      - { series: 'up{job="roam",instance="a"}', values: 1x300 }
      - { series: 'roam_info{instance="a",protocol="1"}', values: 1x300 }
      - { series: 'roam_info{instance="b",protocol="1"}', values: 1x300 }
      - { series: 'roam_lost_processes_total{instance="a"}', values: 3x300 }
      - { series: 'roam_peers{instance="a",state="up"}', values: 1x300 }
      - { series: 'roam_waiting_processes{instance="a"}', values: 50x300 }
      - { series: 'roam_spare_cores{instance="b"}', values: 0x300 }
      - { series: 'roam_slots{instance="b"}', values: 8x300 }
      - { series: 'roam_cache_disk_free_bytes{instance="a"}', values: 5000000000x300 }
      - { series: 'roam_certificate_life_ratio{instance="a"}', values: 1x300 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 25h, exp_samples: [] }
