//! The routes: what the job's processes have asked about paths on servers, in their order. They are only a forecast.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use roam_protocol::Pid;
use roam_protocol::leased_view::{MOST_ENTRIES, Query};
use roam_protocol::rehearsal::{LEG_STEPS, Waypoint};

/// A process may leave out so many steps and still be on its route.
const MOST_SKIPPED: usize = 8;
/// A query that has been asked more often, like that for a package's folder, does not say where a process is.
const RARE: u32 = 3;
/// A route that has not grown for so long is not waited for.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Routes {
    routes: Vec<Route>,
    /// Where each query is first, and how often it is anywhere.
    firsts: HashMap<Query, (Waypoint, u32)>,
    steps: usize,
}

struct Route {
    steps: Vec<Query>,
    /// Who took its last step, and when.
    grown: (Pid, Instant),
}

impl Routes {
    /// Where a process is that was expected at `next`. One that goes beyond the end of a route lengthens it.
    pub fn locate(&mut self, pid: Pid, next: Option<Waypoint>, query: &Query) -> Option<Waypoint> {
        if self.steps >= MOST_ENTRIES {
            *self = Self::default();
        }
        let ahead = next.and_then(|next| Some((next, self.route(next)?.steps.get(next.step as usize..)?)));
        if let Some((next, steps)) = ahead
            && let Some(skipped) = steps.iter().take(MOST_SKIPPED + 1).position(|step| step == query)
        {
            return Some(Waypoint { step: next.step + skipped as u32, ..next });
        }
        let end = ahead.filter(|(_, steps)| steps.is_empty()).map(|(end, _)| end);
        let here = match (self.firsts.get(query), end) {
            (Some((first, count)), Some(end)) if *count <= RARE && first.route != end.route => return Some(*first),
            (Some((first, count)), None) => return (*count <= RARE || ahead.is_none()).then_some(*first),
            (_, Some(end)) => end,
            (None, None) => {
                self.routes.push(Route { steps: Vec::new(), grown: (pid, Instant::now()) });
                Waypoint { route: self.routes.len() as u32 - 1, step: 0 }
            }
        };
        let route = &mut self.routes[here.route as usize];
        route.steps.push(query.clone());
        route.grown = (pid, Instant::now());
        self.firsts.entry(query.clone()).or_insert((here, 0)).1 += 1;
        self.steps += 1;
        Some(here)
    }

    /// The steps from there to the end of their leg. Legs end at the same steps for all, so that hosts can share their pieces.
    pub fn leg(&self, start: Waypoint) -> &[Query] {
        let (steps, end) = (self.route(start).map_or(&[][..], |route| &route.steps), end_of_leg(start));
        steps.get(start.step as usize..end.min(steps.len())).unwrap_or_default()
    }

    /// Whether another process is about to add to that leg.
    pub fn is_growing(&self, start: Waypoint, pid: Pid) -> bool {
        self.route(start).is_some_and(|Route { steps, grown: (by, at) }| {
            steps.len() < end_of_leg(start) && *by != pid && at.elapsed() < PAUSE
        })
    }

    fn route(&self, waypoint: Waypoint) -> Option<&Route> {
        self.routes.get(waypoint.route as usize)
    }
}

pub fn start_of_leg(waypoint: Waypoint) -> Waypoint {
    Waypoint { step: waypoint.step / LEG_STEPS * LEG_STEPS, ..waypoint }
}

fn end_of_leg(waypoint: Waypoint) -> usize {
    start_of_leg(waypoint).step as usize + LEG_STEPS as usize
}

#[cfg(test)]
mod tests {
    use roam_protocol::fscache::LookupContext;
    use roam_protocol::leased_view::{Topic, Want};

    use super::*;

    /// For each letter, the route and the step at which the process is found.
    fn walk(routes: &mut Routes, letters: &str) -> String {
        let mut next = None;
        let locate = |letter| {
            let topic = Topic::Path { path: vec![b'/', letter].into(), follows_link: true, want: Want::Status };
            let here = routes.locate(Pid(1), next, &Query::new(LookupContext { rights: 0, folder: [0; 3] }, topic));
            next = here.map(|here| Waypoint { step: here.step + 1, ..here }).or(next);
            here.map_or("--".to_owned(), |here| format!("{}{}", here.route, here.step))
        };
        letters.bytes().map(locate).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_process_follows_an_earlier_one_through_repeats_and_after_a_detour() {
        let mut routes = Routes::default();
        assert_eq!(walk(&mut routes, "a.b.c.d.e"), "00 01 02 03 04 05 06 07 08");
        assert_eq!(walk(&mut routes, "a.b.d.e"), "00 01 02 03 06 07 08");
        assert_eq!(walk(&mut routes, "a.X.c.d"), "00 01 10 11 04 05 06");
        assert_eq!(walk(&mut routes, "a.X.c.d"), "00 01 10 11 04 05 06");
    }
}
