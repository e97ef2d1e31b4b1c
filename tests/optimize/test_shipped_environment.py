import io
import os

import pytest

from evoring.optimize.shipping import _Pickler, _Unpickler


@pytest.mark.parametrize("name", ["environ", "environb"])
def test_a_function_takes_no_variable_with_it(monkeypatch, name):
    monkeypatch.setenv("CLOUD_KEY", "hunter2")
    environment, file = getattr(os, name), io.BytesIO()
    get = environment.get
    _Pickler(file).dump(lambda: (environment, get.__self__))
    has_leaked = b"hunter2" in file.getvalue()  # apart, so that a failure prints no variables
    is_the_readers = all(each is environment for each in _Unpickler(io.BytesIO(file.getvalue())).load()())
    assert not has_leaked and is_the_readers
