"""Drills real agents with drawn faults and commands, and judges what an operator saw. It shares no code with simclock."""
