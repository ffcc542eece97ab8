# 760. A recursion passes captured variables in one order

Status: current

Area: the compiler

## How it showed

Two closures that a recursive function passed on in the other order read each other's variables: 288, not 187.

## The cause

The variables were listed in the order of each call's arguments, and passed by position to a function made for another call.

## The fix

A recursive function keeps its list of variables, and is reused only for the same ones, in its own order.

## The test

`alternates_two_closures` in `tests/model/test_corners.py`.

## What it cost

Nothing that was measured.
