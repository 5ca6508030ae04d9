"""A source's failure-domain labels reach HTTP headers and logs."""

import pytest

from kvhandoff import Source


@pytest.mark.parametrize("name", ["host", "pod"])
@pytest.mark.parametrize("label", ["a\r\nb", "a b", "a\0b", "\u00e9", "a" * 254])
def test_source_rejects_a_label_that_is_not_1_to_253_visible_ascii_characters(name, label):
    with pytest.raises(ValueError, match=f"domain.{name} must be 1 to 253") as error:
        Source(**{"host": "host/0", "pod": "pod/0", name: label})
    assert str(error.value).isprintable()


def test_source_accepts_a_label_of_253_characters():
    with Source(pod="a" * 253) as source:
        assert source.endpoint.pod == "a" * 253
