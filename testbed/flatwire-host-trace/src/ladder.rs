//! The recorded hosts. Host `3 * site + plane` is one of 9 sites with 3 planes each.

pub(crate) const SITE_COUNT: usize = 9;
pub(crate) const PLANE_COUNT: usize = 3;
/// The hosts that stand for relays.
pub const RELAY_HOST_COUNT: usize = SITE_COUNT * PLANE_COUNT;
/// The optional host of the clients, which is linked to the hosts of both end sites.
pub const CLIENT_HOST: usize = RELAY_HOST_COUNT;

fn is_end_host(host: usize) -> bool {
    [0, SITE_COUNT - 1].contains(&(host / PLANE_COUNT))
}

/// Lists the other hosts of the site of `host`, then those of its plane at the previous and the
/// next site, then the client host.
pub fn list_neighbors(host: usize, has_client_host: bool) -> Vec<usize> {
    if host == CLIENT_HOST {
        return (0..RELAY_HOST_COUNT).filter(|&host| is_end_host(host)).collect();
    }
    let (site, plane) = (host / PLANE_COUNT, host % PLANE_COUNT);
    (1..PLANE_COUNT)
        .map(|step| site * PLANE_COUNT + (plane + step) % PLANE_COUNT)
        .chain(host.checked_sub(PLANE_COUNT))
        .chain((site + 1 < SITE_COUNT).then_some(host + PLANE_COUNT))
        .chain((has_client_host && is_end_host(host)).then_some(CLIENT_HOST))
        .collect()
}
