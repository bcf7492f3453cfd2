# Slots returned to hosts that nobody could connect to

Found by a model tester of healing, on real processes.

## Symptom

Two hosts booted with their enclave ports closed, took four slots back, and the array became unavailable.

## Cause

A successor fills over connections that it dials, and its stage was all that a return required.

## Fix

The standby's host probes the successor's port in each round, and asks for the handover only while that answers.

## Tests

`a_slot_does_not_return_to_a_host_whose_enclave_ports_are_closed`.
