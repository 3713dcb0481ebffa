#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "scenario/document/field.h"
#include "scenario/guests/programs.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

using Environment = std::map<std::string, std::string>;

// The processes in the `run` of a guest that has its files. Its own env, start, stop, stop_signal, expect and restart
// are their defaults. A `start` that is a range is drawn from `random`.
std::vector<Process> read_processes(const Field& field, const Guest& guest, Programs& programs, Random random);

// Adds one that is not of the guest's `run`, with the environment of the first that is.
void add_further_process(const Field& command, Process::Role role, Expectation expect, Guest& guest,
                         Programs& programs);

// Adds the names and values of a map.
void read_environment(const std::vector<Field>& entries, Environment& environment);

// Sets `process.program` from its first argument, and its environment to `given` with PATH and HOME. Blames `command`.
void complete_process(Process& process, Environment given, const Field& command, const Guest& guest,
                      Programs& programs);

// A string to split, or a list of words.
std::vector<std::string> read_words(const Field& command);
// The same, but it refuses a shell's operators. As arguments, they would let `./gather && ./judge` pass without
// judging.
std::vector<std::string> read_command(const Field& command);

// An `expect`. Throws InputError.
Expectation parse_expectation(std::string_view text);

// SIGTERM, TERM or 15. Throws InputError.
int parse_signal(std::string_view text);

// The memory that it takes.
uint64_t bytes_in(const Process& process);

}  // namespace simclock::scenario
