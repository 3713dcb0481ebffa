#pragma once

#include "scenario/document/field.h"
#include "scenario/profile_file.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// A guest's `cpu`: a map, or just the model's name.
Cpu read_cpu(const Field& field, ProfileFiles& profiles);

// In thousandths. Throws InputError.
uint32_t parse_speed(const std::string& text);

// In thousandths of a core, and 0 for `max`. Throws InputError.
uint32_t parse_quota(const std::string& text);
// Throws InputError if Linux would not give so little in one of that CPU's periods.
void check_quota(uint32_t thousandths, const Cpu& cpu);

// Fails if the guest's `cpu` asks for what a virtual machine does not have.
void check_cpu_of_vm(const Field& field, const Cpu& cpu);

}  // namespace simclock::scenario
