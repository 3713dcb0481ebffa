# SPDX-License-Identifier: GPL-2.0
obj-y := $(patsubst $(src)/%,%.o,$(basename $(sort $(wildcard $(src)/*.[cS]))))
