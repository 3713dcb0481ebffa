simclock_unit_tests(schedules LINKS simclock_cluster)
file(GLOB parts CONFIGURE_DEPENDS storm/*.cpp world/*.cpp)
target_sources(schedules_tests PRIVATE ${parts})

# The first option lets fake_engine.cpp and fake_machine.cpp take the place of the product's functions. The last three
# let wiretap.cpp hear to_wire<Order>, to_wire<Notice> and from_wire<Order>.
set(text NSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERKT_)
target_link_options(schedules_tests PRIVATE
  LINKER:--allow-multiple-definition
  LINKER:-T,${CMAKE_CURRENT_SOURCE_DIR}/world/statics.ld
  LINKER:-z,now
  LINKER:--wrap=_ZN8simclock7cluster7to_wireINS0_5OrderEEE${text}
  LINKER:--wrap=_ZN8simclock7cluster7to_wireINS0_6NoticeEEE${text}
  LINKER:--wrap=_ZN8simclock7cluster9from_wireINS0_5OrderEEET_St4spanIKhLm18446744073709551615EE)
