"""Runs every check."""

from itertools import islice

from . import keeping, outages, timing

MOST_FINDINGS = 3
# These have nothing to go by unless the guests are witnesses.
WITNESS_CHECKS = [
    timing.clocks_never_go_back,
    timing.clocks_stay_within_horizons,
    timing.guests_measure_the_topology,
    timing.records_match_what_guests_saw,
    timing.guests_perceive_no_gap,
    keeping.requests_are_served_once,
]
CHECKS = [
    *WITNESS_CHECKS,
    timing.packets_are_on_time,
    outages.guests_lose_what_their_events_say,
    timing.time_stops_while_a_host_is_silent,
    keeping.saved_survives_any_one_host,
    keeping.results_hold_what_is_saved,
    keeping.output_is_shown_once,
    keeping.nothing_shown_is_taken_back,
    keeping.repeats_are_equal,
    keeping.progress_is_honest,
    keeping.the_ending_is_explained,
    keeping.faults_change_no_result,
    keeping.no_process_is_left,
]


def violations(evidence):
    """The first few findings of each check that has any, by its name."""
    findings = {check.__name__: list(islice(check(evidence), MOST_FINDINGS)) for check in CHECKS}
    return {name: found for name, found in findings.items() if found}


def skipped(evidence):
    """The names of the checks that this evidence cannot put to the test."""
    lacks = {check: not evidence.is_witness for check in WITNESS_CHECKS}
    lacks[timing.clocks_stay_within_horizons] |= evidence.run["trace"] != "full"
    lacks[timing.time_stops_while_a_host_is_silent] = not evidence.silences
    lacks[keeping.saved_survives_any_one_host] = not evidence.glimpses
    lacks[keeping.nothing_shown_is_taken_back] = not any(glimpse.shown for glimpse in evidence.glimpses)
    lacks[keeping.faults_change_no_result] = not evidence.reference
    lacks[keeping.no_process_is_left] = evidence.exit_status is None
    return [check.__name__ for check, lacking in lacks.items() if lacking]
