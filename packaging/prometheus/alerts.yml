# Example alerts. The thresholds are starting points. docs/monitoring.md says what to do about each.
groups:
  - name: driftwell-services
    rules:
      - alert: DriftwellServiceHasNoPrimary
        expr: count by (service) (driftwell_member_role) unless count by (service) (driftwell_member_role{role="primary"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.service }} has no primary, and takes no writes"

      - alert: DriftwellRefusingRequests
        expr: |
          sum by (service) (rate(driftwell_requests_total{error!="", status=~"5.."}[2m]))
            / sum by (service) (rate(driftwell_requests_total[2m])) > 0.01
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Driftwell, not the app, fails {{ $value | humanizePercentage }} of the requests for {{ $labels.service }}"

      - alert: DriftwellRedundancyLost
        expr: min by (service) (driftwell_service_redundant) == 0 or max by (service) (driftwell_queue_exposed) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.service }} can no longer lose as many members as its spec says"

      - alert: DriftwellMemberLagging
        expr: max by (service, member) (driftwell_member_lag_entries) > 2000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} is {{ $value }} entries behind the primary of {{ $labels.service }}"

      - alert: DriftwellQueueLate
        expr: max by (service) (driftwell_queue_oldest_seconds) > 300
        labels: {severity: ticket}
        annotations:
          summary: "A queued write of {{ $labels.service }} has waited for {{ $value | humanizeDuration }}"

      - alert: DriftwellQueueFilling
        expr: max by (service) (driftwell_queue_bytes) > 2^29
        labels: {severity: page}
        annotations:
          summary: "A node holds over half of the queued writes that it may for {{ $labels.service }}"

      - alert: DriftwellQueuedWritesEnded
        expr: max by (service) (driftwell_queue_ended) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some queued writes of {{ $labels.service }} expired, ended in doubt, or reused a key"

      - alert: DriftwellArchiveLagging
        expr: max by (service) (driftwell_archive_lag_seconds) > 60
        labels: {severity: ticket}
        annotations:
          summary: "The latest writes of {{ $labels.service }} are not in its archive"

      - alert: DriftwellArchiveIncomplete
        expr: max by (service) (driftwell_archive_incomplete) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The archive of {{ $labels.service }} lacks a base or an image"

      - alert: DriftwellArchiveGap
        expr: time() - max by (service) (driftwell_archive_gap_timestamp_seconds) < 3600
        labels: {severity: ticket}
        annotations:
          summary: "Some moments of {{ $labels.service }} can never be restored"

  - name: driftwell-nodes
    rules:
      - alert: DriftwellNodeDown
        expr: up{job="driftwell"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: DriftwellLinkFlapping
        expr: increase(driftwell_peer_downs_total[15m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps losing touch with {{ $labels.peer }}"

      - alert: DriftwellCatalogUnreachable
        expr: driftwell_catalog_up == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the catalog; requests go on, but deploys do not"

      - alert: DriftwellCatalogSealed
        expr: driftwell_catalog_sealed == 1 and driftwell_catalog_up == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The catalog has lost data, and allows no deploys until it has heard from every node"

      - alert: DriftwellDiskFilling
        expr: driftwell_disk_free_bytes < 2^30 or predict_linear(driftwell_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within four hours"

      - alert: DriftwellCertificateExpiring
        expr: driftwell_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate {{ $labels.certificate }} at {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
