//! The gateway's flows as rows of an inventory's `flows.csv`.

use flatwire_inventory::Flow;

use super::GatewayConfig;

impl GatewayConfig {
    /// Writes a header, and a standing flow for each flow that the gateway opens.
    pub fn write_flow_table(&self, output: impl std::io::Write) -> std::io::Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(Flow::REQUIRED_COLUMNS.iter().chain(&["protection", "standing"]))?;
        for group in self.list_groups() {
            let Some(flow) = &group.flow else { continue };
            writer.serialize((
                &group.name,
                &self.endpoint,
                flow.destinations.join(";"),
                flow.class,
                flow.deadline.as_millis(),
                flow.max_message_bytes,
                flow.burst_messages,
                flow.peak_messages_per_second.to_string(),
                flow.protection,
                true,
            ))?;
        }
        writer.flush()
    }
}
