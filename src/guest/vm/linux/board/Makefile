# SPDX-License-Identifier: GPL-2.0
obj-y := clock.o computing.o copied_mappings.o cpu.o disk.o endings.o families.o flips.o given_files.o host_files.o kernel_work.o link.o memory.o nic.o power_loss.o \
	prices.o streams.o translated_code.o usage.o vector_state.o watchpoints.o write_back.o
