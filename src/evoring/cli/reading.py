"""The flags that say how to read a flight log."""

from typing import Annotated

from cyclopts import Parameter

Time = Annotated[str | None, Parameter(help='The column of times; "" takes the rows as evenly spaced.')]
TimeUnit = Annotated[str | None, Parameter(help="What a numeric clock counts: ns, us, ms, s, min, h or days.")]
StepS = Annotated[float | None, Parameter(help="The seconds between rows, for a log without a clock.")]
Where = Annotated[tuple[str, ...] | None, Parameter(help="COLUMN=VALUE: read only the rows of this sensor.")]
Encoding = Annotated[str | None, Parameter(help="Such as cp1252. Default: UTF-8.")]
