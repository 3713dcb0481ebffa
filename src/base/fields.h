#pragma once

// Lists the members that base/serialize.h encodes, without the cost of including it.
#define SIMCLOCK_FIELDS(...)         \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

#define SIMCLOCK_NO_FIELDS \
  template <class Archive> \
  void serialize(Archive&) {}
