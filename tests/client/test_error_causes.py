"""A message that quotes another library's error has that error's causes too."""

import stratus


def test_a_quoted_error_is_followed_by_the_causes_that_it_hides():
    def raised(text, cause):
        error = stratus.InvalidError(text)
        error.__cause__ = cause
        return str(error)

    failure = OSError("the request failed")
    failure.__cause__ = ValueError("the certificate is unknown")
    failure.__cause__.__cause__ = failure
    assert raised(f"Cannot open it: {failure}", failure) == (
        "Cannot open it: the request failed (caused by ValueError: the certificate is unknown)"
    )
    assert raised("Give a name.", failure) == "Give a name."
