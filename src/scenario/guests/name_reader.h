#pragma once

#include <string>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// One that a guest can have. Throws InputError.
Ipv4Address parse_address(const std::string& text);

// Refuses one that would not resolve. Returns it in lower case.
std::string check_host_name(const std::string& name, const Field& written);

// A guest's `hostname`, `aliases`, `names` and `dns`.
void read_names(const Field& field, Guest& guest);

// A `dns`, of a guest or in a `set`.
void read_name_service(const Field& field, NameService& service);

}  // namespace simclock::scenario
