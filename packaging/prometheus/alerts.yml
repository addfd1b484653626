groups:
  - name: flatwire
    rules:
      # A relay's series are absent while it is unreachable, and increase() cannot see across a gap
      # longer than its range. These rules fill each gap with the last value.
      - record: flatwire:trips_not_delivered:last
        expr: flatwire_trips_not_delivered_total or flatwire:trips_not_delivered:last

      - record: flatwire:trips_rejected:last
        expr: flatwire_trips_rejected_total or flatwire:trips_rejected:last

      - record: flatwire:trips_unconfirmed:last
        expr: flatwire_trips_unconfirmed_total or flatwire:trips_unconfirmed:last

      - record: flatwire:trips_slow:last
        expr: flatwire_trips_slow_total or flatwire:trips_slow:last

      - record: flatwire:relay_uptime:last
        expr: flatwire_relay_uptime_seconds or flatwire:relay_uptime:last

      # The counters of these relays started at 0, perhaps while no report arrived.
      - record: flatwire:relay_restarted
        expr: flatwire_relay_uptime_seconds < 300 or resets(flatwire:relay_uptime:last[5m]) > 0

      # The same for missed scrapes. A gateway that answers without the series has restarted.
      - record: flatwire:gateway_alarms:last
        expr: >-
          flatwire_gateway_alarms_total
          or (0 * flatwire:gateway_alarms:last and on (job, instance) up == 1)
          or flatwire:gateway_alarms:last

      # The first alarm of a kind creates its series, which increase() does not count.
      - record: flatwire:gateway_alarms:recent
        expr: >-
          increase(flatwire:gateway_alarms:last[5m]) > 0
          or (flatwire:gateway_alarms:last > 0 unless flatwire:gateway_alarms:last offset 5m)

      # The targets that are listed as gateways, or have answered as one.
      - record: flatwire:gateway_target
        expr: >-
          group by (job, instance) ({__name__=~"flatwire_gateway_.+"})
          or group by (job, instance) (up{job="flatwire-gateway"})
          or (flatwire:gateway_target and on (job, instance) up)

      - alert: FlatwireConsoleDown
        expr: (up{job="flatwire"} == 0 unless on (job, instance) flatwire:gateway_target) or absent(up{job="flatwire"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The console cannot be scraped, so no other alert can fire."

      - alert: FlatwireConsoleDisconnected
        expr: flatwire_console_connected == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The console's relay does not answer, so no other alert can fire."

      - alert: FlatwireTripFailed
        expr: >-
          increase(flatwire:trips_not_delivered:last[5m]) > 0
          or increase(flatwire:trips_rejected:last[5m]) > 0
          or (flatwire_trips_not_delivered_total + flatwire_trips_rejected_total > 0 and flatwire:relay_restarted)
        labels: {severity: critical}
        annotations:
          summary: "Relay {{ $labels.relay }} recorded a rejected or undelivered trip."

      - alert: FlatwireTripUnconfirmed
        expr: >-
          increase(flatwire:trips_unconfirmed:last[5m]) > 0
          or (1 * flatwire_trips_unconfirmed_total > 0 and flatwire:relay_restarted)
        labels: {severity: critical}
        annotations:
          summary: "Relay {{ $labels.relay }} did not learn the outcome of a trip."

      - alert: FlatwireTripSlow
        expr: increase(flatwire:trips_slow:last[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A trip reached relay {{ $labels.relay }} after more than 75% of its bound."

      - alert: FlatwireFlowsDown
        expr: flatwire_flows{state="down"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} {{ $labels.class }} flows have no route in service."

      - alert: FlatwireCircuitFaulted
        expr: flatwire_circuit_unavailable{state=~"down|faulted|no_gateway"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Circuit {{ $labels.flow }} of {{ $labels.source }} is {{ $labels.state }}."

      - alert: FlatwireFlowsDegraded
        expr: flatwire_flows{state="degraded"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.class }} flows have lost their protection."

      - alert: FlatwireFlowStateUnknown
        expr: flatwire_console_connected == 1 unless on (job, instance) flatwire_flows
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger cannot be read, so no flow alert can fire."

      - alert: FlatwireRelayUnreachable
        expr: flatwire_relay_state{state="unreachable"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No links in service lead to relay {{ $labels.relay }}."

      - alert: FlatwireRelayUnhealthy
        expr: sum without (state) (flatwire_relay_state{state=~"stale|unknown|not_ready"})
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.relay }} does not report, or lacks its flows or a planner leader."

      - alert: FlatwireHostFault
        expr: flatwire_relay_faults > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An interface, socket, firewall or disk of relay {{ $labels.relay }} has failed. flatwire status names it."

      - alert: FlatwireRelayOutdated
        expr: flatwire_relay_network_version < on (job, instance) group_left flatwire_network_version
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.relay }} still runs network version {{ $value }}."

      - alert: FlatwireLinkDown
        expr: flatwire_link_up == 0 and on (job, instance, relay) flatwire_relay_state{state!="unreachable"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.relay }} to {{ $labels.neighbor }} is out of service."

      - alert: FlatwireLinkLossy
        expr: rate(flatwire_link_lost_cells_total[5m]) > 0.005 * rate(flatwire_link_received_cells_total[5m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.relay }} misses over 0.5% of the cells from {{ $labels.neighbor }}."

      # A plan fills its links on purpose, so the reserved share is no sign of a shortage.
      - alert: FlatwireFlowRefused
        expr: increase(flatwire_relay_refused_flows_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A flow was refused at relay {{ $labels.relay }}; `flatwire events admissions` has the cause."

      - alert: FlatwireCellsRejected
        expr: increase(flatwire_link_rejected_cells_total[5m]) > 0
        for: 8m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.relay }} keeps receiving unauthentic cells on its link to {{ $labels.neighbor }}."

      - alert: FlatwireScheduleMissed
        expr: sum without (neighbor) (increase(flatwire_link_late_slots_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.relay }} sent cells over 1 ms late. Run flatwire doctor on its host."

      - alert: FlatwireNoPlannerLeader
        expr: flatwire_planner_has_leader == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No planner leads, so no flow can be opened or rerouted."

      - alert: FlatwireAdmissionStopped
        expr: flatwire_admission_stopped == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Admission has stopped: {{ $labels.cause }}. Remedy: {{ $labels.remedy }}."

      - alert: FlatwirePlannerUnavailable
        expr: sum without (state) (flatwire_planner_state{state!~"leader|follower"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Planner {{ $labels.planner }} does not answer or may not vote."

      - alert: FlatwireGatewayDown
        expr: up == 0 and on (job, instance) flatwire:gateway_target
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot be scraped."

      - alert: FlatwireGatewayLanDown
        expr: flatwire_gateway_lan_up == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Gateway service {{ $labels.service }} has lost its LAN."

      - alert: FlatwireGatewayMessageFailed
        expr: flatwire:gateway_alarms:recent{kind=~"message_rejected|message_failed|stream_reset|device_error|device_silent"}
        labels: {severity: critical}
        annotations:
          summary: "Gateway service {{ $labels.service }} raised {{ $labels.kind }}."

      - alert: FlatwireGatewayLimited
        expr: flatwire:gateway_alarms:recent{kind=~"message_throttled|flow_outdated|flow_undersized"}
        labels: {severity: warning}
        annotations:
          summary: "Gateway service {{ $labels.service }} raised {{ $labels.kind }}."

      - alert: FlatwireGatewayFlowImpaired
        expr: flatwire_gateway_flow_state > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The flow of gateway service {{ $labels.service }} is degraded, down or not open."
