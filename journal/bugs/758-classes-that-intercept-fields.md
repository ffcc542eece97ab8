# 758. A class that intercepts its fields is refused

Status: current

Area: the compiler

## How it showed

A clamp in a dataclass's `__setattr__`, descriptor or setter was lost. A property that overrode a namedtuple's field was ignored, and an
`InitVar` became a field.

## The cause

The compiler stored the constructor's arguments, and read them back before it looked at the class.

## The fix

Making a dataclass with its own `__setattr__`, `__getattribute__` or `__new__`, or with a descriptor as a field, is refused. The other two
give Python's answer.

## The test

The cases under "Classes" in `tests/model/test_corners.py`.

## What it cost

A `__setattr__` that only validates is refused too. Its code was never run, so its checks were lost.
