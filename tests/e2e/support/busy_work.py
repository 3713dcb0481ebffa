"""A program that only computes."""


from support.small_programs import c_source

WORK = c_source("events/work.c")
