//! The Prometheus exposition of the store. A series whose data is stale is absent.

mod reports;
mod states;

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::encoding::{EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;

use crate::store::SharedStore;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels<'a> = Vec<(&'static str, &'a str)>;

#[derive(Debug)]
struct StoreCollector(SharedStore);

impl Collector for StoreCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (store, mut writer) = (self.0.read(), FamilyWriter(encoder));
        states::write_states(&mut writer, &store)?;
        reports::write_reports(&mut writer, &store)
    }
}

pub(crate) fn format_metrics(store: SharedStore) -> String {
    let mut registry = Registry::with_prefix("flatwire");
    registry.register_collector(Box::new(StoreCollector(store)));
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String succeeds");
    output
}

struct FamilyWriter<'a>(DescriptorEncoder<'a>);

impl FamilyWriter<'_> {
    /// Writes counters if `name` ends in `_total`, and gauges otherwise.
    fn write_family<'a>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (Labels<'a>, f64)>,
    ) -> fmt::Result {
        let counter_name = name.strip_suffix("_total");
        let metric_type = counter_name.map_or(MetricType::Gauge, |_| MetricType::Counter);
        let mut family =
            self.0.encode_descriptor(counter_name.unwrap_or(name), help, None, metric_type)?;
        series.into_iter().try_for_each(|(labels, value)| {
            let mut encoder = family.encode_family(&labels)?;
            match counter_name {
                Some(_) => ConstCounter::new(value).encode(encoder),
                None => encoder.encode_gauge(&value),
            }
        })
    }

    fn write_gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }
}
