"""Each expected failure has its row in docs/known-issues.md, and each row with a dagger has an expected failure."""

import os
import re
import subprocess
import sys

from support.harness import ROOT

TESTS_OF = {
    "Randomness": ["rdrand_follows_the_seed_in_a_measured_guest"],
    "Buffers behind a `done` line": ["a_done_line_does_not_hide_a_complaint_in_another_buffer"],
    "Data in the stack pointer": ["an_address_of_the_hosts_does_not_fault_until_it_is_reached_for"],
    "Late flips in a VM": ["bits_flip_on_time_behind_a_slow_request"],
    "Lost updates": ["threads_on_two_cores_lose_unlocked_updates"],
    "Disks' models": ["a_short_seek_is_quicker_than_a_long_one"],
    "Background traffic": ["dense_small_packets_are_as_slow_beside_background_traffic"],
    "Peak use": ["a_link_that_is_full_only_at_the_end_is_shown_full"],
    "Saved states": ["a_saved_state_serves_a_scenario_that_adds_a_pick"],
    "Warm-ups": ["runs_that_differ_in_a_cued_change_of_a_link_share_a_warm_up"],
    "Services' names": ["services_that_a_cue_brings_back_resolve_each_other_at_once"],
    "A wrapped server that never listens": ["a_wrapped_server_that_exits_before_it_listens_is_down"],
    "An emptied host after an upgrade": ["an_emptied_host_gets_its_copies_again_after_an_upgrade"],
    "Two voters": ["resume_goes_on_with_the_host_that_its_command_had_given_up"],
    "A VM's large `files`": ["files_that_outgrow_a_vms_own_disk_are_refused"],
    "`files` under a copy": ["a_copy_that_replaces_a_mounts_contents_spares_the_guests_files"],
    "Owners in a folder that is handed on": ["a_bound_folder_that_is_handed_on_is_still_the_users"],
    "A wrapped server's excuses": ["a_wrapped_servers_failure_is_not_excused_by_chance"],
    "Short writes into a small buffer": ["a_small_buffer_is_as_slow_with_short_writes"],
    "Errors' order": ["a_long_name_or_a_device_is_refused_as_read_only"],
    "Waits for a silent host": ["discard_waits_only_once_for_a_studys_silent_host"],
    "Every vote lost while records are freed": ["an_archive_serves_if_every_vote_is_lost_just_as_records_are_freed"],
    "Some detached runs cannot be discarded": [
        "a_detached_run_whose_added_majority_is_gone_for_good_can_be_discarded",
        "a_detached_run_whose_last_host_has_restarted_can_be_discarded",
    ],
    "A new build over running agents": ["a_build_that_is_copied_over_an_idle_agent_leaves_it_its_own"],
    "Hard links": ["the_hosts_hard_links_are_one_file"],
    "An uncovered append": ["it_uncovers_an_append_that_reached_the_disk_without_its_size"],
    "Wild pointers": ["a_wild_store_to_the_workers_data_faults"],
    "Cache misses": [
        "short_spells_of_misses_in_a_long_loop_take_time",
        "a_short_pipeline_takes_the_same_work_at_any_speed",
        "every_short_spell_of_misses_takes_time_in_a_vm",
    ],
    "Locks": [
        "a_briefly_held_lock_limits_measured_threads",
    ],
    "Prices": [
        "the_first_use_of_a_programs_own_pages_takes_time",
        "a_clock_read_costs_about_its_price",
    ],
    "Files": [
        "an_overwrite_shows_in_these_lent_pages_too",
        "a_large_given_file_stops_counting_a_removed_name",
    ],
    "Mappings": [
        "a_private_mapping_goes_to_the_free_address_that_it_hints_at",
        "mincore_shows_anonymous_memory_that_has_only_been_read",
        "mincore_shows_very_many_scattered_shared_pages_of_zeros",
        "these_uses_of_a_hole_in_memory_take_room",
    ],
    "Routers' errors": ["a_router_says_that_a_ttl_ran_out"],
    "TCP": [
        "a_single_path_from_a_sender_with_the_usual_timer_slack",
        "a_transfer_whose_window_meets_the_edge_of_its_buffer",
        "a_transfer_on_which_the_rounding_of_a_cube_root_decides",
    ],
    "Compose": [
        "a_service_with_tty_writes_to_a_terminal",
    ],
    "A stuck VM": ["a_free_vm_that_reads_scattered_pages_at_random_is_not_called_stuck"],
    "Heavy damage": [
        "a_last_log_is_collected_however_much_of_it_is_damaged",
        "a_run_that_does_not_repeat_goes_on_however_much_is_damaged",
        "a_last_large_file_is_collected_however_much_of_it_is_damaged",
    ],
    "A shutdown host by host": ["a_run_goes_on_without_its_first_host_after_a_shutdown_host_by_host"],
    "Runs of 0.4.0 and earlier": [
        "a_table_shows_no_noise_of_a_sum_that_0_4_0_took_although_its_scenario_is_gone",
        "old_logs_of_a_run_that_does_not_repeat_outlive_every_vote_and_the_summary",
    ],
}


def test_the_page_marks_just_these_issues():
    page = (ROOT / "docs/known-issues.md").read_text()
    assert sorted(re.findall(r"^\| \*\*(.*?)\*\* †", page, re.MULTILINE)) == sorted(TESTS_OF)


def test_just_their_tests_are_expected_to_fail():
    command = [sys.executable, "-m", "pytest", "--collect-only", "-q", "-m", "xfail", "-p", "no:cacheprovider"]
    listing = subprocess.check_output(command, cwd=ROOT, text=True, env={**os.environ, "PYTEST_ADDOPTS": ""})
    assert set(re.findall(r"\.py::test_(\w+)", listing)) == {test for tests in TESTS_OF.values() for test in tests}
