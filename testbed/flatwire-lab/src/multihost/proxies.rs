//! The proxies through which a host's endpoints and planners reach the relays of other hosts.

use std::time::Duration;

use flatwire_relay::{ProxyOptions, run_proxy};

use crate::threads::ThreadGroup;

const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// That of a relay's event loop.
const PROXY_PRIORITY: i32 = 10;

/// Runs each of `proxies` on a thread of its own, until the result is dropped.
pub(super) fn start_proxies(
    proxies: impl Iterator<Item = ProxyOptions>,
    allows_realtime: bool,
) -> std::io::Result<ThreadGroup<anyhow::Result<()>>> {
    let mut threads = ThreadGroup::new();
    for options in proxies {
        threads.spawn_thread("proxy", move |stop_flag| {
            if allows_realtime {
                let _ = flatwire_sys::thread::set_realtime_priority(PROXY_PRIORITY);
            }
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let wait_for_stop = async {
                while !stop_flag.is_set() {
                    tokio::time::sleep(STOP_CHECK_INTERVAL).await;
                }
            };
            runtime.block_on(async {
                tokio::select! {
                    result = run_proxy(&options) => result,
                    () = wait_for_stop => Ok(()),
                }
            })
        })?;
    }
    Ok(threads)
}
