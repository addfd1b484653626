# Run with: promtool test rules alerts.test.yml
# Series have one sample a minute. Each alert is inactive at the first evaluation time.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="flatwire"}', values: 1x5 0x9}
    alert_rule_test:
      - {alertname: FlatwireConsoleDown, eval_time: 5m}
      - alertname: FlatwireConsoleDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, job: flatwire}
            exp_annotations:
              summary: "The console cannot be scraped, so no other alert can fire."

  - interval: 1m
    input_series:
      - {series: 'flatwire_console_connected', values: 1x5 0x9}
    alert_rule_test:
      - {alertname: FlatwireConsoleDisconnected, eval_time: 5m}
      - alertname: FlatwireConsoleDisconnected
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The console's relay does not answer, so no other alert can fire."

  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_not_delivered_total{relay="a"}', values: 0x5 1x9}
      - {series: 'flatwire_trips_rejected_total{relay="a"}', values: 3x15}
    alert_rule_test:
      - {alertname: FlatwireTripFailed, eval_time: 5m}
      - alertname: FlatwireTripFailed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a recorded a rejected or undelivered trip."

  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_unconfirmed_total{relay="a"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: FlatwireTripUnconfirmed, eval_time: 5m}
      - alertname: FlatwireTripUnconfirmed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a did not learn the outcome of a trip."

  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_slow_total{relay="a"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: FlatwireTripSlow, eval_time: 5m}
      - alertname: FlatwireTripSlow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "A trip reached relay a after more than 75% of its bound."

  - interval: 1m
    input_series:
      - {series: 'flatwire_circuit_unavailable{source="a",flow="trip",state="unknown"}', values: 1x5}
      - {series: 'flatwire_circuit_unavailable{source="a",flow="trip",state="faulted"}', values: _x6 1x9}
    alert_rule_test:
      - {alertname: FlatwireCircuitFaulted, eval_time: 5m}
      - alertname: FlatwireCircuitFaulted
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, source: a, flow: trip, state: faulted}
            exp_annotations:
              summary: "Circuit trip of a is faulted."

  # A service without a circuit is in no count of the ledger.
  - interval: 1m
    input_series:
      - {series: 'flatwire_circuit_unavailable{source="a",flow="rtu",state="down"}', values: 1x5}
    alert_rule_test:
      - alertname: FlatwireCircuitFaulted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, source: a, flow: rtu, state: down}
            exp_annotations:
              summary: "Circuit rtu of a is down."

  - interval: 1m
    input_series:
      - {series: 'flatwire_flows{class="alarm",state="down"}', values: 0x5 2x9}
    alert_rule_test:
      - {alertname: FlatwireFlowsDown, eval_time: 5m}
      - alertname: FlatwireFlowsDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, class: alarm, state: down}
            exp_annotations:
              summary: "2 alarm flows have no route in service."

  - interval: 1m
    input_series:
      - {series: 'flatwire_flows{class="trip",state="degraded"}', values: 0x4 7 0 3x8}
    alert_rule_test:
      - {alertname: FlatwireFlowsDegraded, eval_time: 5m}
      - alertname: FlatwireFlowsDegraded
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, class: trip, state: degraded}
            exp_annotations:
              summary: "3 trip flows have lost their protection."

  - interval: 1m
    input_series:
      - {series: 'flatwire_console_connected', values: 1x15}
      - {series: 'flatwire_flows{class="trip",state="protected"}', values: 9x5 stale}
    alert_rule_test:
      - {alertname: FlatwireFlowStateUnknown, eval_time: 5m}
      - alertname: FlatwireFlowStateUnknown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The ledger cannot be read, so no flow alert can fire."

  - interval: 1m
    input_series:
      - {series: 'flatwire_relay_state{relay="a",state="unreachable"}', values: _x6 1x9}
      - {series: 'flatwire_relay_state{relay="b",state="up"}', values: 1x15}
    alert_rule_test:
      - {alertname: FlatwireRelayUnreachable, eval_time: 5m}
      - alertname: FlatwireRelayUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a, state: unreachable}
            exp_annotations:
              summary: "No links in service lead to relay a."

  - interval: 1m
    input_series:
      - {series: 'flatwire_relay_state{relay="a",state="stale"}', values: _x6 1 1 stale}
      - {series: 'flatwire_relay_state{relay="a",state="not_ready"}', values: _x8 1x7}
    alert_rule_test:
      - {alertname: FlatwireRelayUnhealthy, eval_time: 5m}
      - alertname: FlatwireRelayUnhealthy
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "Relay a does not report, or lacks its flows or a planner leader."

  - interval: 1m
    input_series:
      - {series: 'flatwire_network_version', values: 2x15}
      - {series: 'flatwire_relay_network_version{relay="a"}', values: 1x15}
      - {series: 'flatwire_relay_network_version{relay="b"}', values: 2x15}
    alert_rule_test:
      - {alertname: FlatwireRelayOutdated, eval_time: 5m}
      - alertname: FlatwireRelayOutdated
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "Relay a still runs network version 1."

  - interval: 1m
    input_series:
      - {series: 'flatwire_link_up{relay="a",neighbor="b"}', values: 1x5 0x9}
      - {series: 'flatwire_link_up{relay="b",neighbor="a"}', values: 1x5 0x9}
      - {series: 'flatwire_relay_state{relay="a",state="up"}', values: 1x15}
      - {series: 'flatwire_relay_state{relay="b",state="unreachable"}', values: _x6 1x9}
    alert_rule_test:
      - {alertname: FlatwireLinkDown, eval_time: 5m}
      - alertname: FlatwireLinkDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a, neighbor: b}
            exp_annotations:
              summary: "The link from a to b is out of service."

  - interval: 1m
    input_series:
      - {series: 'flatwire_link_lost_cells_total{relay="a",neighbor="b"}', values: 0+60x5 3000+3000x9}
      - {series: 'flatwire_link_received_cells_total{relay="a",neighbor="b"}', values: 0+60000x15}
    alert_rule_test:
      - {alertname: FlatwireLinkLossy, eval_time: 5m}
      - alertname: FlatwireLinkLossy
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a, neighbor: b}
            exp_annotations:
              summary: "Relay a misses over 0.5% of the cells from b."

  - interval: 1m
    input_series:
      - {series: 'flatwire_relay_refused_flows_total{relay="a"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: FlatwireFlowRefused, eval_time: 5m}
      - alertname: FlatwireFlowRefused
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "A flow was refused at relay a; `flatwire events admissions` has the cause."

  - interval: 1m
    input_series:
      - {series: 'flatwire_link_rejected_cells_total{relay="a",neighbor="b"}', values: 0+5x15}
      - {series: 'flatwire_link_rejected_cells_total{relay="b",neighbor="a"}', values: 0 40x14}
    alert_rule_test:
      - {alertname: FlatwireCellsRejected, eval_time: 5m}
      - alertname: FlatwireCellsRejected
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a, neighbor: b}
            exp_annotations:
              summary: "Relay a keeps receiving unauthentic cells on its link to b."

  - interval: 1m
    input_series:
      - {series: 'flatwire_link_late_slots_total{relay="a",neighbor="b"}', values: 4x5 9x9}
    alert_rule_test:
      - {alertname: FlatwireScheduleMissed, eval_time: 5m}
      - alertname: FlatwireScheduleMissed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "Relay a sent cells over 1 ms late. Run flatwire doctor on its host."

  - interval: 1m
    input_series:
      - {series: 'flatwire_planner_has_leader', values: 1x5 0x9}
    alert_rule_test:
      - {alertname: FlatwireNoPlannerLeader, eval_time: 5m}
      - alertname: FlatwireNoPlannerLeader
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No planner leads, so no flow can be opened or rerouted."

  - interval: 1m
    input_series:
      - {series: 'flatwire_admission_stopped', values: 0x4 stale}
      - {series: 'flatwire_admission_stopped{cause="b waits for c",remedy="start c"}', values: _x5 1x9}
    alert_rule_test:
      - {alertname: FlatwireAdmissionStopped, eval_time: 4m}
      - alertname: FlatwireAdmissionStopped
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, cause: b waits for c, remedy: start c}
            exp_annotations:
              summary: "Admission has stopped: b waits for c. Remedy: start c."

  - interval: 1m
    input_series:
      - {series: 'flatwire_planner_state{planner="a",state="unreachable"}', values: _x6 1x9}
      - {series: 'flatwire_planner_state{planner="b",state="follower"}', values: 1x15}
    alert_rule_test:
      - {alertname: FlatwirePlannerUnavailable, eval_time: 5m}
      - alertname: FlatwirePlannerUnavailable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, planner: a}
            exp_annotations:
              summary: "Planner a does not answer or may not vote."

  - interval: 1m
    input_series:
      - {series: 'flatwire_gateway_alarms_total{service="a",kind="message_failed"}', values: _x6 1x9}
    alert_rule_test:
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 5m}
      - alertname: FlatwireGatewayMessageFailed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, service: a, kind: message_failed}
            exp_annotations:
              summary: "Gateway service a raised message_failed."

  - interval: 1m
    input_series:
      - {series: 'flatwire_gateway_flow_state{service="a"}', values: 0x5 2x9}
    alert_rule_test:
      - {alertname: FlatwireGatewayFlowImpaired, eval_time: 5m}
      - alertname: FlatwireGatewayFlowImpaired
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, service: a}
            exp_annotations:
              summary: "The flow of gateway service a is degraded, down or not open."

  # Trips fail while relay a is unreachable for 20 minutes. Relay b returns with its old counts.
  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_not_delivered_total{relay="a"}', values: 2x5 stale _x19 5x20}
      - {series: 'flatwire_trips_unconfirmed_total{relay="a"}', values: 0x5 stale _x19 1x20}
      - {series: 'flatwire_trips_not_delivered_total{relay="b"}', values: 2x5 stale _x19 2x20}
    alert_rule_test:
      - {alertname: FlatwireTripFailed, eval_time: 25m}
      - alertname: FlatwireTripFailed
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a recorded a rejected or undelivered trip."
      - alertname: FlatwireTripUnconfirmed
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a did not learn the outcome of a trip."
      - {alertname: FlatwireTripFailed, eval_time: 35m}

  # A relay restarts while it is unreachable, and returns with counts that equal its old ones.
  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_not_delivered_total{relay="a"}', values: 0x5 stale _x19 0x20}
      - {series: 'flatwire_trips_rejected_total{relay="a"}', values: 2x5 stale _x19 2x20}
      - {series: 'flatwire_trips_unconfirmed_total{relay="a"}', values: 1x5 stale _x19 1x20}
      - {series: 'flatwire_relay_uptime_seconds{relay="a"}', values: 9000+60x5 stale _x19 600+60x20}
    alert_rule_test:
      - {alertname: FlatwireTripFailed, eval_time: 25m}
      - alertname: FlatwireTripFailed
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a recorded a rejected or undelivered trip."
      - alertname: FlatwireTripUnconfirmed
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a did not learn the outcome of a trip."
      - {alertname: FlatwireTripFailed, eval_time: 35m}

  # Trips fail before a new relay's first report.
  - interval: 1m
    input_series:
      - {series: 'flatwire_trips_not_delivered_total{relay="a"}', values: _x6 1x9}
      - {series: 'flatwire_trips_rejected_total{relay="a"}', values: _x6 0x9}
      - {series: 'flatwire_relay_uptime_seconds{relay="a"}', values: _x6 20+60x9}
    alert_rule_test:
      - {alertname: FlatwireTripFailed, eval_time: 5m}
      - alertname: FlatwireTripFailed
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, relay: a}
            exp_annotations:
              summary: "Relay a recorded a rejected or undelivered trip."
      - {alertname: FlatwireTripFailed, eval_time: 12m}

  - interval: 1m
    input_series:
      - {series: 'flatwire_relay_faults{relay="a"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: FlatwireHostFault, eval_time: 5m}
      - alertname: FlatwireHostFault
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, relay: a}
            exp_annotations:
              summary: "An interface, socket, firewall or disk of relay a has failed. flatwire status names it."

  # A gateway dies in a job of any name, and another has never answered.
  - interval: 1m
    input_series:
      - {series: 'up{job="flatwire",instance="console"}', values: 1x60}
      - {series: 'up{job="flatwire",instance="g"}', values: 1x5 0x55}
      - {series: 'flatwire_gateway_active{job="flatwire",instance="g"}', values: 1x5 stale}
      - {series: 'up{job="flatwire-gateway",instance="h"}', values: _x6 0x54}
      - {series: 'up{job="node",instance="other"}', values: 0x60}
    alert_rule_test:
      - {alertname: FlatwireGatewayDown, eval_time: 5m}
      - alertname: FlatwireGatewayDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: flatwire, instance: g}
            exp_annotations:
              summary: "Gateway g cannot be scraped."
          - exp_labels: {severity: critical, job: flatwire-gateway, instance: h}
            exp_annotations:
              summary: "Gateway h cannot be scraped."
      - {alertname: FlatwireConsoleDown, eval_time: 50m}

  # One scrape is missed long after an alarm.
  - interval: 1m
    input_series:
      - {series: 'up{job="gateways",instance="g"}', values: 1x19 0 1x20}
      - {series: 'flatwire_gateway_alarms_total{job="gateways",instance="g",service="a",kind="message_failed"}', values: 1x19 stale 1x20}
    alert_rule_test:
      - {alertname: FlatwireGatewayDown, eval_time: 20m}
      - {alertname: FlatwireGatewayDown, eval_time: 21m}
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 20m}
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 21m}
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 25m}
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 26m}

  # A gateway restarts, and raises the same alarm again.
  - interval: 1m
    input_series:
      - {series: 'up{job="gateways",instance="g"}', values: 1x30}
      - {series: 'flatwire_gateway_alarms_total{job="gateways",instance="g",service="a",kind="device_error"}', values: 1x19 stale _ 1x8}
      - {series: 'flatwire_gateway_alarms_total{job="gateways",instance="g",service="a",kind="message_throttled"}', values: _x22 1x8}
    alert_rule_test:
      - {alertname: FlatwireGatewayMessageFailed, eval_time: 21m}
      - {alertname: FlatwireGatewayLimited, eval_time: 21m}
      - alertname: FlatwireGatewayMessageFailed
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: critical, job: gateways, instance: g, service: a, kind: device_error}
            exp_annotations:
              summary: "Gateway service a raised device_error."
      - alertname: FlatwireGatewayLimited
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: warning, job: gateways, instance: g, service: a, kind: message_throttled}
            exp_annotations:
              summary: "Gateway service a raised message_throttled."

  - interval: 1m
    input_series:
      - {series: 'flatwire_gateway_lan_up{service="a"}', values: 1x5 0x9}
    alert_rule_test:
      - {alertname: FlatwireGatewayLanDown, eval_time: 5m}
      - alertname: FlatwireGatewayLanDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, service: a}
            exp_annotations:
              summary: "Gateway service a has lost its LAN."
